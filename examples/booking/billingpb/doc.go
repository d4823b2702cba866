// Package billingpb is the gRPC API of the billing service.
package billingpb

//go:generate buf generate
