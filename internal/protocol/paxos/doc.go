// Package paxos has the rules of Paxos for a transaction, and for all the transactions of an epoch
// at once. A mistake here can give a wrong answer.
//
// [Instances] is the acceptor's side: what it has promised and accepted (instances.go), and what it
// may therefore promise and accept next (rules.go). [Proposer] is the leader's side for one
// transaction: what the acceptors (value.go) and the participants (participants.go) have answered,
// and what it may therefore propose. [SafeList] is the leader's side for an epoch.
//
// Nothing here sends, writes or waits. The caller must put each promise and acceptance on disk
// before it answers.
package paxos
