// App is the application of the upgrade test. The test compiles this same source against the released
// commit and against the working tree, so it may use only the public API that both have.
//
//	app client PROFILE SOCKET
//	app service PROFILE KIND PLACE
package main

import (
	"context"
	"log"
	"os"
	"os/signal"
	"syscall"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	var err error
	switch args := os.Args[1:]; {
	case len(args) == 3 && args[0] == "client":
		err = takeOrders(ctx, args[1], args[2])
	case len(args) == 4 && args[0] == "service":
		err = serve(ctx, args[1], args[2], args[3])
	default:
		log.Fatal("usage: app client PROFILE SOCKET, or app service PROFILE KIND PLACE")
	}
	if err != nil {
		log.Fatal(err)
	}
}
