package report

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"html/template"
)

//go:embed page.html
var pageText string

var page = template.Must(template.New(htmlFile).Funcs(template.FuncMap{
	"line": func(event json.RawMessage) string { return string(event) },
}).Parse(pageText))

// html returns a page that needs no other file.
func (r *Report) html() ([]byte, error) {
	timeline, err := r.timeline()
	if err != nil {
		return nil, err
	}
	var out bytes.Buffer
	err = page.Execute(&out, struct {
		*Report
		Verdict  string
		Rows     []row
		Timeline template.HTML
	}{r, r.verdict(), r.rows(), template.HTML(timeline)})
	return out.Bytes(), err
}
