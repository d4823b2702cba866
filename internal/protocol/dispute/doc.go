// Package dispute has the rules for a presumed abort: one that the acceptors chose for want of a record, in a series
// where a commit could have left them none. That is so after a majority has restarted, since one power cut can take the last
// writes of every disk, and after a machine was replaced, since the old one may commit behind its group's back.
//
// Nobody is told of such an abort until the transaction's services have been heard. Silence is not an abort.
//
//	             a service vetoes, or every service answers and none has applied its part
//	presumed -------------------------------------------------------------------------> told
//	  |  |                                                                               ^
//	  |  '--a service has applied its part--> disputed ------a service vetoes------------'
//	  |                                          |
//	  '----------an operator gives an order------+--> agreed by every member --> ordered
//
// A [Round] is what the services have answered one acceptor, and lasts seconds. A [Case] is what that acceptor has saved
// of the transaction, and [Findings] keeps all of those. Between them they give two promises:
//
//   - No abort is told of a transaction that a service has applied, since that service is heard first.
//   - No commit is forced against an abort that anybody was told of, whatever a service says. An acceptor saves that it
//     tells an abort before it does, and a commit takes every member's saved word that it has not, and will not.
//
// A disputed transaction is not committed without an operator, since the service may be lying.
// Package verify/model/disputes checks these rules in every state of a small group.
package dispute
