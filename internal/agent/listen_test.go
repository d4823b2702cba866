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
