// Package membership says what each member's answer is worth, given that disks can come back empty,
// damaged or old. A mistake here can give a wrong answer.
//
// A [Disk] is an acceptor's account of which earlier incarnations' writes it still holds. A [Member]
// is the same account as a peer has heard it. A [Tally] sorts the answers in one phase of a ballot
// by those accounts, into the facts that package quorum judges.
package membership
