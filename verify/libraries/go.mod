module github.com/keelwright/keelwright/verify/libraries

go 1.26.0

require (
	github.com/keelwright/keelwright v0.0.0
	github.com/pion/dtls/v3 v3.1.16
	github.com/planetscale/vtprotobuf v0.6.1-0.20240319094008-0393e58bdf10
	github.com/quic-go/quic-go v0.67.0
	github.com/xtaci/kcp-go/v5 v5.7.4
	google.golang.org/protobuf v1.36.12
)

require (
	github.com/juju/ratelimit v1.0.2 // indirect
	github.com/klauspost/cpuid/v2 v2.4.1 // indirect
	github.com/klauspost/reedsolomon v1.14.2 // indirect
	github.com/pion/logging v0.2.4 // indirect
	github.com/pion/transport/v5 v5.1.4 // indirect
	github.com/pkg/errors v0.9.1 // indirect
	github.com/tjfoc/gmsm v1.4.1 // indirect
	golang.org/x/crypto v0.60.0 // indirect
	golang.org/x/net v0.64.0 // indirect
	golang.org/x/sys v0.50.0 // indirect
)

replace github.com/keelwright/keelwright => ../..

// The comparison's dependencies name these versions, from before the module was split. In a workspace
// they would offer gRPC's packages a second time, which the go command reports as an ambiguous import.
exclude (
	google.golang.org/genproto v0.0.0-20180817151627-c66870c02cf8
	google.golang.org/genproto v0.0.0-20190819201941-24fa4b261c55
)
