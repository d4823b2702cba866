// Package baselines is two-phase commit, built two ways for Keelwright to be measured against:
//
//	2pc       one coordinator, with a log of its own      [OverUDP], [OpenLog]
//	2pc-etcd  several, with their decisions in etcd       [OverGRPC], [Member.Open]
//
// Both run the same client, coordinator and participant. A coordinator collects the votes, saves a
// commit, and then tells everyone. An abort is presumed, so nobody waits for one to be saved.
//
// An id begins with the series of the one boot of a coordinator that may run it. While that boot
// lasts it alone decides. Once it can save nothing more, what it did not commit is aborted, and
// whoever can read its [Decisions] may say so.
//
// Outcomes are kept for the whole run. That spares both systems the acknowledgements and the
// deletions that they would need in production, and so errs in their favour.
package baselines
