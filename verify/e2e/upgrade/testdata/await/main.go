// Await waits until a service has applied its part of a transaction, and fails if it cannot say so:
//
//	await PROFILE ID SERVICE
//
// This is built at each commit.
package main

import (
	"context"
	"log"
	"os"
	"time"

	"github.com/keelwright/keelwright"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	id, err := keelwright.ParseID(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	client, err := keelwright.Dial(ctx, os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	if _, err := client.Await(ctx, id, os.Args[3]); err != nil {
		log.Fatal(err)
	}
}
