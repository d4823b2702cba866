// Package pki says who is who in a cluster. A [CA] issues X.509 certificates, each of which carries an
// [Identity], and signs the [Trust] list by which they are verified and revoked. The package reads and
// writes no files: package config does that.
package pki
