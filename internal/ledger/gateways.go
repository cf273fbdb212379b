package ledger

import (
	"cmp"
	"context"
	"log/slog"
	"strings"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/version"
)

// Gateways own nothing, so they are no members. They leave their addresses only
// so that hosts can keep sandboxes away from them, and their versions for the status.
const (
	announceEvery = time.Hour
	announcedFor  = 24 * time.Hour
)

// AnnounceGateway lists address in Gateways from now until at least a day after ctx ends.
func (l *Ledger) AnnounceGateway(ctx context.Context, address string) error {
	seen, err := l.announce(ctx, address, nil)
	if err != nil {
		return err
	}
	go func() {
		for sleep(ctx, announceEvery) == nil {
			if seen, err = l.announce(ctx, address, seen); err != nil {
				slog.Warn("cannot announce the gateway", "err", err)
			}
		}
	}()
	return nil
}

// announce also forgets the gateways that have long been silent. It compares no two machines'
// clocks: seen has when this one first saw each announcement, by revision.
func (l *Ledger) announce(ctx context.Context, address string, seen map[int64]time.Time) (map[int64]time.Time, error) {
	res, err := l.retry(ctx, kv.Txn{Then: []kv.Op{kv.Put(gatewayPrefix+address, []byte(version.String())), kv.Prefix(gatewayPrefix).Keys()}})
	if err != nil {
		return seen, err
	}
	next := map[int64]time.Time{}
	for _, p := range res.Replies[1].Pairs {
		if next[p.Rev] = cmp.Or(seen[p.Rev], time.Now()); time.Since(next[p.Rev]) > announcedFor && err == nil {
			_, err = l.retry(ctx, kv.Txn{If: []kv.Cmp{kv.Unchanged(p.Key, p.Rev)}, Then: []kv.Op{kv.Delete(p.Key)}})
		}
	}
	return next, err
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

// GatewayVersions returns the version that each gateway last announced, by its address.
func (l *Ledger) GatewayVersions(ctx context.Context) (map[string]string, error) {
	res, err := l.retry(ctx, kv.Txn{Then: []kv.Op{kv.Prefix(gatewayPrefix)}})
	if err != nil {
		return nil, err
	}
	versions := map[string]string{}
	for _, p := range res.Replies[0].Pairs {
		versions[strings.TrimPrefix(p.Key, gatewayPrefix)] = string(p.Value)
	}
	return versions, nil
}
