// Command validate reads Kubernetes manifests, checks each against the API's own types, and prints
// them as one JSON array. A field that is unknown, repeated or of the wrong type is an error. It needs
// no cluster and no network.
//
// It is a module of its own, which also pins Helm, so that neither enters Keelwright's go.mod.
package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apimachinery/pkg/util/yaml"
	"k8s.io/client-go/kubernetes/scheme"
)

func main() {
	objects, err := validate(os.Stdin)
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(objects)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "validate:", err)
		os.Exit(1)
	}
}

func validate(r io.Reader) (objects []json.RawMessage, _ error) {
	decoder := serializer.NewCodecFactory(scheme.Scheme, serializer.EnableStrict).UniversalDeserializer()
	documents := yaml.NewYAMLReader(bufio.NewReader(r))
	for {
		document, err := documents.Read()
		if errors.Is(err, io.EOF) {
			return objects, nil
		} else if err != nil {
			return nil, err
		}
		object, err := yaml.ToJSON(document)
		if string(object) == "null" {
			continue // it has only comments
		}
		if err == nil {
			err = check(decoder, document)
		}
		if err != nil {
			return nil, fmt.Errorf("%w, in:\n%s", err, document)
		}
		objects = append(objects, object)
	}
}

// check passes cert-manager's objects unchecked, since Kubernetes does not define them.
func check(decoder runtime.Decoder, document []byte) error {
	var head runtime.TypeMeta
	if yaml.Unmarshal(document, &head) == nil && head.APIVersion == "cert-manager.io/v1" {
		return nil
	}
	_, _, err := decoder.Decode(document, nil, nil)
	return err
}
