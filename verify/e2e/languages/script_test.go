package languages

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// An action is one item of a script.
type action struct {
	Do      string `json:"do"`
	Text    string `json:"text,omitempty"`
	Service string `json:"service,omitempty"`
	URL     string `json:"url,omitempty"`
	Script  string `json:"script,omitempty"`
}

// An order is the body of POST /client.
type order struct {
	Op             string   `json:"op"`
	Ops            []op     `json:"ops,omitempty"`
	Script         string   `json:"script,omitempty"`
	Key            *key     `json:"key,omitempty"`
	ReadYourWrites bool     `json:"readYourWrites,omitempty"`
	TimeoutMs      int      `json:"timeoutMs"`
	Tx             string   `json:"tx,omitempty"`
	Services       []string `json:"services,omitempty"`
}

type op struct {
	Service string `json:"service"`
	Payload string `json:"payload"`
}

type key struct {
	Service string `json:"service"`
	Key     string `json:"key"`
}

// An answer is the reply to an order.
type answer struct {
	Tx       string            `json:"tx,omitempty"`
	Outcome  string            `json:"outcome,omitempty"`
	Values   map[string]string `json:"values,omitempty"`
	Repeated bool              `json:"repeated,omitempty"`
	Error    failure           `json:"error,omitzero"`
}

// A failure has no kind if the order succeeded.
type failure struct {
	Kind    string `json:"kind"`
	Message string `json:"message,omitempty"`
	Tx      string `json:"tx,omitempty"`

	Lost       bool `json:"lost,omitempty"`
	CannotTell bool `json:"cannotTell,omitempty"`
}

// noAnswer is the kind that the test records for a client that was down, or was killed before it answered.
const noAnswer = "no answer"

func encode(v any) string {
	text, _ := json.Marshal(v) // these types always can be
	return string(text)
}

// freshConnections keeps a request from meeting a connection to a process that has since been killed.
var freshConnections = &http.Transport{DisableKeepAlives: true}

// send returns the body of a response with status 200. Its status is 0 if no whole response came.
func send(ctx context.Context, via http.RoundTripper, method, url, body string) (status int, reply string, err error) {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return 0, "", err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := via.RoundTrip(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, "", err
	} else if response.StatusCode != http.StatusOK {
		return response.StatusCode, "", fmt.Errorf("status %d: %.300s", response.StatusCode, text)
	}
	return response.StatusCode, string(text), nil
}
