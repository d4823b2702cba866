//go:build linux

package main

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
)

const keptSecret = "kept-secret"

var privateKey = regexp.MustCompile(`BEGIN PRIVATE KEY-----\s+\S{40}(\S{24})`) // every key begins in much the same way

// searchForSecrets looks in the logs for the private keys and for payloads, and on the acceptors' disks for payloads.
// Nearly every payload has the word for agreeing between two spaces.
func (r *rig) searchForSecrets() {
	payload := map[string][]byte{"a payload": []byte(" " + agree + " ")}
	secrets := map[string][]byte{"a payload": payload["a payload"]}
	eachFile(filepath.Join(r.dir, "cluster"), func(path string) bool { return filepath.Ext(path) == ".toml" }, func(path string, text []byte) {
		for _, key := range privateKey.FindAllSubmatch(text, -1) {
			secrets["the key in "+path] = key[1]
		}
	})
	search := func(dir string, wanted func(string) bool, secrets map[string][]byte) {
		eachFile(dir, wanted, func(path string, text []byte) {
			for what, secret := range secrets {
				if bytes.Contains(text, secret) {
					r.record.add(event{Kind: leaked, Text: what + " is in " + path})
				}
			}
		})
	}
	r.record.add(event{Kind: reached, Text: "secrets searched for", Count: len(secrets)})
	for _, name := range r.everybody() { // a database's own log may quote its statements
		search(filepath.Join(r.dir, "logs", name+".log"), func(string) bool { return true }, secrets)
	}
	for _, name := range r.acceptors {
		search(r.disk(name), func(string) bool { return true }, payload)
	}
}

// eachFile reads the wanted files under a path. One that cannot be read has nothing to show.
func eachFile(root string, wanted func(path string) bool, visit func(path string, text []byte)) {
	filepath.WalkDir(root, func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() && wanted(path) {
			text, _ := os.ReadFile(path)
			visit(path, text)
		}
		return nil
	})
}
