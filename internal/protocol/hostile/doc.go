// Package hostile has only tests. They play clients and services that have a credential and no
// manners, against a group of acceptors in virtual time, and require that others come to no harm.
package hostile
