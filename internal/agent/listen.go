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

// Listen opens host:port or unix:PATH. Whoever connects acts with the agent's credential, so
// any address but loopback needs a configuration from [MutualTLS]; otherwise it may be nil.
func Listen(address string, mutual *tls.Config) (ln net.Listener, err error) {
	if path, ok := strings.CutPrefix(address, unixPrefix); ok {
		ln, err = listenUnix(path)
	} else {
		ln, err = listenTCP(address, mutual != nil)
	}
	if err != nil || mutual == nil {
		return ln, err
	}
	return tls.NewListener(ln, mutual), nil
}

func listenTCP(address string, authenticated bool) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	if !resolved.IP.IsLoopback() && !authenticated {
		return nil, fmt.Errorf("%s is not a loopback address, so other machines could use the agent's credential: "+
			"listen on 127.0.0.1 or unix:PATH, or give --tls-cert, --tls-key and --tls-client-ca", address)
	}
	return net.ListenTCP("tcp", resolved)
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
