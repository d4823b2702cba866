package agent

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"strings"
)

const unixPrefix = "unix:"

// Listen opens unix:PATH or host:port. Whoever connects acts with the agent's credential. A socket's file mode guards that.
// Every process of the machine can reach even a loopback port, so a port needs a configuration from [MutualTLS].
func Listen(address string, mutual *tls.Config) (ln net.Listener, err error) {
	switch path, isUnix := strings.CutPrefix(address, unixPrefix); {
	case isUnix:
		ln, err = listenUnix(path)
	case mutual != nil:
		ln, err = net.Listen("tcp", address)
	default:
		err = fmt.Errorf("any process that can reach %s could use the agent's credential, so the agent does not listen there: "+
			"listen on unix:PATH, or give --tls-cert, --tls-key and --tls-client-ca", address)
	}
	if err != nil || mutual == nil {
		return ln, err
	}
	return tls.NewListener(ln, mutual), nil
}

// MutualTLS returns a configuration that admits only callers with a certificate from the given CA.
func MutualTLS(certFile, keyFile, clientCAFile string) (*tls.Config, error) {
	cert, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("loading the agent's certificate: %w", err)
	}
	pem, err := os.ReadFile(clientCAFile)
	if err != nil {
		return nil, fmt.Errorf("loading the callers' CA: %w", err)
	}
	callers := x509.NewCertPool()
	if !callers.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("%s holds no certificate in PEM", clientCAFile)
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{cert},
		ClientCAs:    callers,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		NextProtos:   []string{"h2", "http/1.1"},
	}, nil
}
