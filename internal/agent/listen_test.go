package agent

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/pki"
)

func TestNoPortIsOpenWithoutTLS(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "localhost:0", ":0", "0.0.0.0:0", "[::]:0"} {
		if _, err := Listen(address, nil); err == nil || !strings.Contains(err.Error(), "listen on unix:PATH") {
			t.Errorf("Listen(%q) = %v", address, err)
		}
	}
}

func TestOnlyADeadSocketIsReplaced(t *testing.T) {
	t.Chdir(t.TempDir())
	first := must(Listen("unix:socket", nil))
	if mode := must(os.Stat("socket")).Mode(); mode&0o007 != 0 {
		t.Errorf("the socket is open to everybody: %v", mode)
	}
	if _, err := Listen("unix:socket", nil); err == nil {
		t.Error("took a live socket")
	}
	first.(*net.UnixListener).SetUnlinkOnClose(false)
	first.Close()
	must(Listen("unix:socket", nil)).Close()

	must(os.Create("file")).Close()
	if _, err := Listen("unix:file", nil); err == nil {
		t.Error("replaced a file")
	}
}

// selfSigned writes a certificate and its key to one file.
func selfSigned(t *testing.T, file string) tls.Certificate {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{{127, 0, 0, 1}}}
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(rand.Reader, template, template, public, private))})
	text = append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(private))})...)
	if err := os.WriteFile(file, text, 0o600); err != nil {
		t.Fatal(err)
	}
	return must(tls.X509KeyPair(text, text))
}

func TestMutualTLSAdmitsOnlyTheGivenCA(t *testing.T) {
	t.Chdir(t.TempDir())
	own, friend, stranger := selfSigned(t, "agent"), selfSigned(t, "friend"), selfSigned(t, "stranger")
	ln := must(Listen("127.0.0.1:0", must(MutualTLS("agent", "agent", "friend"))))
	go ServeAPI(t.Context(), ln, nil, slog.New(slog.DiscardHandler))
	roots := x509.NewCertPool()
	roots.AddCert(own.Leaf)
	for name, cert := range map[string]tls.Certificate{"friend": friend, "stranger": stranger, "nobody": {}} {
		transport := &http.Transport{ForceAttemptHTTP2: true, TLSClientConfig: &tls.Config{
			RootCAs:              roots,
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &cert, nil },
		}}
		resp, err := (&http.Client{Transport: transport}).Get("https://" + ln.Addr().String())
		if (err == nil) != (name == "friend") {
			t.Errorf("%s: %v", name, err)
		}
		if err == nil {
			if resp.Body.Close(); resp.ProtoMajor != 2 {
				t.Errorf("gRPC needs HTTP/2, and this is %s", resp.Proto)
			}
		}
		transport.CloseIdleConnections()
	}
}

// Linux gives each of these names a socket with no file, and so with no mode to keep other users out.
func TestASocketAlwaysHasAFileToGuardIt(t *testing.T) {
	for _, address := range []string{"unix:", "unix:@keelwright-test", "unix:\x00keelwright-test"} {
		ln, err := Listen(address, nil)
		if err == nil {
			ln.Close()
		}
		_, calling := NewService(address)
		for what, err := range map[string]error{"listening on": err, "calling": calling} {
			if err == nil || !strings.Contains(err.Error(), "path in the file system") {
				t.Errorf("%s %q: %v", what, address, err)
			}
		}
	}
}

// The CA that an operator has at hand is the cluster's, and a service may not submit.
func TestNoCredentialOfAClusterCanCallTheAgent(t *testing.T) {
	t.Chdir(t.TempDir())
	own, friend, ca := selfSigned(t, "agent"), selfSigned(t, "friend"), must(pki.GenerateCA())
	bundle := append(must(os.ReadFile("friend")), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: ca.Cert.Raw})...)
	if err := os.WriteFile("callers", bundle, 0o600); err != nil {
		t.Fatal(err)
	}
	ln := must(Listen("127.0.0.1:0", must(MutualTLS("agent", "agent", "callers"))))
	go ServeAPI(t.Context(), ln, nil, slog.New(slog.DiscardHandler))
	roots := x509.NewCertPool()
	roots.AddCert(own.Leaf)
	yard := must(ca.Issue("test", pki.Identity{Role: pki.RoleService, Name: "yard", Services: []string{"yard"}}, 0))
	for name, cert := range map[string]tls.Certificate{"friend": friend, "yard": yard} {
		transport := &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{cert}}}
		resp, err := (&http.Client{Transport: transport}).Get("https://" + ln.Addr().String())
		if err == nil {
			resp.Body.Close()
		}
		if (err == nil) != (name == "friend") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
