// Package client submits transactions and looks them up.
//
// Its one rule is that it reports a refusal only if every copy of the transaction that it has sent
// was refused. That is in client.go, which asserts it for every result. The other files say
// "Progress" in their first line. They decide when a transaction is sent, and whom to ask.
package client
