// Package identity decides which store may speak for a service. A mistake in it can give a wrong answer.
//
// A replica's votes and vetoes speak for its whole service, which is right only if its store has all that the service
// has ever promised. So there is one rule:
//
//	A store is served only while it has everything that its cluster has on record for its names.
//	Only an operator, by raising the generation, can begin that record afresh.
//
// A copy, a backup and a standby that lagged all lack something, and only a person can say which of them is meant to be
// served. A store that has crashed, restarted, or failed over and lost nothing lacks nothing. The record has:
//
//	the store's number   a [protocol.Binding], which tells it from a store that began empty
//	its marks            each process raises one as it works, which tells the store from any older state of it
//	its latest commits   [Commits], each of which is kept until a mark covers it, whatever else happens
//
// and the store has its cluster's name in return, as each of its parts does; see [ClusterTag].
//
// The acceptors keep the record, but read no store. So each process looks in its own:
//
//  1. It claims the names, and does nothing for the acceptors until a majority of a group names its store.
//  2. It writes a mark, posts that as asking, and looks for all that is on record; see [FirstLook]. If another process
//     serves, that raises its own mark, looks for the newcomer's, and gives a verdict. So even a copy that is brand new
//     lacks something. With no verdict, the newcomer supersedes those who served.
//  3. It posts that it is serving, and reads a majority's record again before it works; see [SecondLook]. Of two that do
//     so at once, at least one sees the other.
//     That lets it finish transactions. It begins none until it has read a majority of every group, and, once in each
//     generation, until a wide quorum has saved that it serves; see [Naming].
//  4. It goes on looking for the others' marks, and for its own before it raises that again. If others can write to
//     its store, it also looks for each commit before its mark covers that.
//
// A process that lacks something stops. If it has served, it first disputes the name, so that the others stop too,
// and a restart does not forget it. One that has been superseded gets no work until it has asked again, and
// nor does one whose database has failed over.
//
// Package verify/model/marks checks these rules.
package identity
