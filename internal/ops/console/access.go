package console

import (
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
)

// minTokenBytes rules out a token that could be guessed, since nothing limits the number of tries.
const minTokenBytes = 16

// Config says where a console is served, and to whom.
type Config struct {
	Listen    string // host:port
	URL       string // optional: the address that a proxy serves it at, with any path
	TokenFile string // optional: by default a token is generated
}

// access decides which requests are answered.
type access struct {
	token     string // if there is no file
	tokenFile string
	public    *url.URL // nil unless there is a proxy; its path has no final slash
}

func newAccess(cfg Config) (a access, err error) {
	a = access{token: rand.Text(), tokenFile: cfg.TokenFile}
	if _, err := a.currentToken(); err != nil {
		return a, err
	}
	if cfg.URL == "" {
		if !isLoopback(cfg.Listen) {
			return a, fmt.Errorf("the console listens only on loopback, such as 127.0.0.1:7480, not on %q: use ssh -L, or put it behind a proxy and give --url and --token-file", cfg.Listen)
		}
		return a, nil
	}
	a.public, err = url.Parse(cfg.URL)
	switch u := a.public; {
	case err != nil || u.Host == "" || u.User != nil || u.RawQuery != "" || u.Fragment != "":
		return a, fmt.Errorf("%q is not an address such as https://ops.example.com/keelwright/", cfg.URL)
	case u.Scheme != "https" && (u.Scheme != "http" || !namesLoopback(u.Host)):
		return a, fmt.Errorf("%q must begin with https://, or browsers would send the token unencrypted", cfg.URL)
	case cfg.TokenFile == "":
		return a, errors.New("--url needs --token-file, since a generated token would be printed in the logs and change at each start")
	}
	a.public.Path = strings.TrimSuffix(path.Clean("/"+a.public.Path), "/")
	return a, nil
}

func isLoopback(address string) bool {
	host, _, err := net.SplitHostPort(address)
	return err == nil && (host == "localhost" || net.ParseIP(host).IsLoopback())
}

func namesLoopback(host string) bool { return isLoopback(host) || isLoopback(host+":80") }

// currentToken reads the file each time, so that replacing it shuts the old token out at once.
func (a access) currentToken() (string, error) {
	if a.tokenFile == "" {
		return a.token, nil
	}
	text, err := os.ReadFile(a.tokenFile)
	if err != nil {
		return "", fmt.Errorf("reading the console's token: %w", err)
	}
	token := strings.TrimSpace(string(text))
	if len(token) < minTokenBytes || strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return "", fmt.Errorf("the token in %s must be at least %d ASCII characters with no spaces, such as `openssl rand -hex 16` prints", a.tokenFile, minTokenBytes)
	}
	return token, nil
}

func (a access) withToken(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		token, err := a.currentToken()
		switch {
		case err != nil:
			http.Error(w, "The console's token file is missing or has no usable token.", http.StatusServiceUnavailable)
		case subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+token)) == 1:
			next(w, r)
		case a.tokenFile != "" && strings.TrimSpace(r.Header.Get("Authorization")) != "Bearer":
			http.Error(w, "That token is wrong, or has been replaced. Enter the console's token.", http.StatusUnauthorized)
		case a.tokenFile != "":
			http.Error(w, "Enter the console's token.", http.StatusUnauthorized)
		default:
			http.Error(w, "Open the whole address that `keelwright console` printed.", http.StatusUnauthorized)
		}
	}
}

// knowsHost reports whether the browser used one of the console's own names. A proxy may have moved
// that name to X-Forwarded-Host.
func (a access) knowsHost(r *http.Request) bool {
	if namesLoopback(r.Host) {
		return true
	}
	forwarded, _, _ := strings.Cut(r.Header.Get("X-Forwarded-Host"), ",")
	isPublic := func(host string) bool {
		return a.public != nil && strings.EqualFold((&url.URL{Host: strings.TrimSpace(host)}).Hostname(), a.public.Hostname())
	}
	return isPublic(r.Host) || isPublic(forwarded)
}

// underPrefix serves next under the public path, and also without it, since some proxies remove it.
func (a access) underPrefix(next http.Handler) http.Handler {
	if a.public == nil || a.public.Path == "" {
		return next
	}
	prefix := a.public.Path
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == prefix: // the page's links are relative
			http.Redirect(w, r, a.public.EscapedPath()+"/", http.StatusFound)
		case strings.HasPrefix(r.URL.Path, prefix+"/"):
			http.StripPrefix(prefix, next).ServeHTTP(w, r)
		default:
			next.ServeHTTP(w, r)
		}
	})
}
