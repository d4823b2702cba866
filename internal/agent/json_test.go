package agent

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	pb "github.com/keelwright/keelwright/api/keelwright/v1"
)

func TestAMisspeltFieldDoesNotPassForNone(t *testing.T) {
	url, client := newRig(t).agent(t), plainClient(t, false)
	for _, contentType := range []string{"application/json", "application/json; charset=utf-8"} {
		for _, c := range []struct{ method, body, misspelt string }{
			{"Begin", `{"ops": [{"service": "yard", "text": "3"}]}`, ""},
			{"Begin", `{"ops": [{"service": "yard", "Text": "3"}]}`, "Text"},
			{"Begin", `{"ops": [{"service": "yard", "text": "3"}], "coppy": true}`, "coppy"},
			{"Lookup", `{"id": "` + keelwright.ID{}.String() + `", "copy": "AA==", "wait": "0.001s"}`, ""},
			{"Submit", `{"ID": "1"}`, "ID"},
		} {
			resp := must(client.Post(url+"/"+pb.TransactionServiceName+"/"+c.method, contentType, strings.NewReader(c.body)))
			text := string(must(io.ReadAll(resp.Body)))
			resp.Body.Close()
			if refused := strings.Contains(text, "invalid_argument"); refused != (c.misspelt != "") || !strings.Contains(text, c.misspelt) || !refused && resp.StatusCode != http.StatusOK {
				t.Errorf("%s as %s: %s %s", c.body, contentType, resp.Status, text)
			}
		}
	}
}
