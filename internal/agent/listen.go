package agent

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"strings"

	"github.com/keelwright/keelwright/internal/pki"
)

const unixPrefix = "unix:"

// Listen opens unix:PATH or host:port. Whoever connects acts with the agent's credential. A socket's file mode guards that.
// Every process of the machine can reach even a loopback port, so a port needs a configuration from [MutualTLS].
func Listen(address string, mutual *tls.Config) (ln net.Listener, err error) {
	path, isUnix, err := socketPath(address)
	switch {
	case err != nil:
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

// socketPath returns the PATH of unix:PATH. For an empty name, or one that begins with @, Linux makes an abstract
// socket. That has no file, and so no mode that keeps other users out.
func socketPath(address string) (path string, isUnix bool, err error) {
	path, isUnix = strings.CutPrefix(address, unixPrefix)
	if isUnix && (path == "" || path[0] == '@' || path[0] == 0) {
		err = fmt.Errorf("every user of the machine could reach a socket named %q, or take its place: give a path in the file system, such as /run/keelwright.sock", path)
	}
	return path, isUnix, err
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

		VerifyConnection: refuseCredentials,
	}, nil
}

// refuseCredentials turns away a credential of a cluster, in case the callers' CA also signs those. Its holder
// would gain the agent's rights beside its own, and would keep them after its revocation.
func refuseCredentials(state tls.ConnectionState) error {
	if id, err := pki.IdentityOf(state.PeerCertificates[0]); err == nil {
		return fmt.Errorf("the certificate of %s is a credential of a Keelwright cluster, and cannot call the agent: give callers certificates of their own, from a CA other than the cluster's", id.Holder())
	}
	return nil
}
