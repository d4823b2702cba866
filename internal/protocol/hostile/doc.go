// Package hostile has only tests. They play clients and services that have a valid credential and abuse it,
// against a group of acceptors in virtual time, and require that others come to no harm.
package hostile
