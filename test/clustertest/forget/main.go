// Forget deletes the gateways' addresses from the etcd of a stopped `forkyard up`, for ../prepared.sh.
// A cluster lists a gateway for a day after it has stopped, and keeps sandboxes away from its port.
//
//	forget ETCD_DIR
package main

import (
	"context"
	"errors"
	"log"
	"os"

	etcd "go.etcd.io/etcd/client/v3"

	"github.com/forkyard/forkyard/internal/ledger/embedded"
)

// gatewayPrefix is that of internal/ledger/keys.go.
const gatewayPrefix = "fy/g/"

func main() {
	if err := forget(context.Background(), os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func forget(ctx context.Context, dir string) error {
	server, err := embedded.Start(ctx, embedded.Config{Dir: dir})
	if err != nil {
		return err
	}
	defer server.Close()
	records, err := etcd.NewFromURLs(server.Endpoints())
	if err != nil {
		return err
	}
	defer records.Close()
	res, err := records.Delete(ctx, gatewayPrefix, etcd.WithPrefix())
	if err == nil && res.Deleted == 0 {
		return errors.New("no gateway is listed under " + gatewayPrefix)
	}
	return err
}
