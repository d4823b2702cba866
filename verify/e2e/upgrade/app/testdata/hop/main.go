// Hop is a service whose joined handler calls the service "bank", at the URL in its request's query:
//
//	hop PROFILE DIR
//
// It prints its own URL.
package main

import (
	"context"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/middleware/kwhttp"
	"github.com/keelwright/keelwright/store/embedded"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func forward(w http.ResponseWriter, r *http.Request) {
	err := kwhttp.Join(r, func(ctx context.Context) error {
		_, err := kwhttp.Client("bank").Do(must(http.NewRequestWithContext(ctx, http.MethodPost, r.URL.RawQuery, nil)))
		return err
	})
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

func main() {
	store := must(embedded.Open(os.Args[2], func(context.Context, *embedded.Tx, keelwright.Request) error { return nil }))
	service := must(keelwright.Start(context.Background(), os.Args[1], store))
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	fmt.Printf("http://%s\n", listener.Addr())
	log.Fatal(kwhttp.Install(&http.Server{Handler: http.HandlerFunc(forward)}, service).Serve(listener))
}
