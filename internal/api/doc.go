// Package api declares the types that users, stores and the engine share. The root package publishes them under
// the same names, so a name in brackets that is not declared here, such as [Client.Run], is the root package's.
//
// A type that is published has only the methods and fields that users should see. What the engine needs of it
// besides is a function of this package, such as [HasResults].
package api
