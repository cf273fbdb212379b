package ledger

import (
	"context"
	"log/slog"
	"strings"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// Gateways own nothing, so they are no members. They leave their addresses only
// so that hosts can keep sandboxes away from them.
const (
	announceEvery = time.Hour
	announcedFor  = 24 * time.Hour
)

// AnnounceGateway lists address in Gateways from now until a day after ctx ends.
func (l *Ledger) AnnounceGateway(ctx context.Context, address string) error {
	if err := l.announce(ctx, address); err != nil {
		return err
	}
	go func() {
		for sleep(ctx, announceEvery) == nil {
			if err := l.announce(ctx, address); err != nil {
				slog.Warn("cannot announce the gateway", "err", err)
			}
		}
	}()
	return nil
}

// announce also forgets the gateways that have long been silent.
func (l *Ledger) announce(ctx context.Context, address string) error {
	put := kv.Put(gatewayPrefix+address, time.Now().UTC().AppendFormat(nil, time.RFC3339))
	res, err := l.retry(ctx, kv.Txn{Then: []kv.Op{put, kv.Prefix(gatewayPrefix)}})
	if err != nil {
		return err
	}
	for _, p := range res.Replies[1].Pairs {
		if at, _ := time.Parse(time.RFC3339, string(p.Value)); time.Since(at) > announcedFor && err == nil {
			_, err = l.retry(ctx, kv.Txn{If: []kv.Cmp{kv.Unchanged(p.Key, p.Rev)}, Then: []kv.Op{kv.Delete(p.Key)}})
		}
	}
	return err
}

// Gateways returns the addresses that gateways have announced.
func (l *Ledger) Gateways(ctx context.Context) (addresses []string, err error) {
	res, err := l.retry(ctx, kv.Txn{Then: []kv.Op{kv.Prefix(gatewayPrefix).Keys()}})
	if err != nil {
		return nil, err
	}
	for _, p := range res.Replies[0].Pairs {
		addresses = append(addresses, strings.TrimPrefix(p.Key, gatewayPrefix))
	}
	return addresses, nil
}
