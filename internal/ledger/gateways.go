package ledger

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/version"
)

// Gateways own nothing, so they are no members. They leave their addresses only
// so that hosts can keep sandboxes away from them, and their versions for the status.
const (
	announceEvery = time.Hour
	announcedFor  = 24 * time.Hour
	// levelSeparator comes before the highest level that a gateway knows. To level 1, both are part of its version.
	levelSeparator = "/level-"
)

// AnnounceGateway lists address in Gateways from now until at least a day after ctx ends.
// If it is only the machine's name for itself, ips are the machine's addresses.
func (l *Ledger) AnnounceGateway(ctx context.Context, address string, ips []string) error {
	build := fmt.Sprint(version.String(), levelSeparator, level.Top)
	value := []byte(strings.Join(append([]string{build}, ips...), " "))
	var seen map[int64]time.Time
	var err error
	var delay time.Duration
	// An etcd at its quota takes no announcement until it has room. The gateway serves meanwhile, so that `status` can say why.
	// The announcement may itself be the write that raises the alarm.
	for l.Space.measureSpace(ctx); l.Space.CheckQuota() == nil; l.Space.measureSpace(ctx) {
		try, cancel := context.WithTimeout(ctx, ShortTerm)
		seen, err = l.announce(try, address, value, nil)
		late := try.Err() != nil && ctx.Err() == nil
		cancel()
		if err == nil {
			delay = announceEvery
			break
		} else if !late {
			return err
		}
	}
	go func() {
		for ; sleep(ctx, delay) == nil; delay = announceEvery {
			if seen, err = l.announce(ctx, address, value, seen); err != nil {
				slog.Warn("cannot announce the gateway", "err", err)
			}
		}
	}()
	return nil
}

// announce also forgets the gateways that have long been silent. It compares no two machines'
// clocks: seen has when this one first saw each announcement, by revision.
func (l *Ledger) announce(ctx context.Context, address string, value []byte, seen map[int64]time.Time) (map[int64]time.Time, error) {
	res, err := l.conn.retry(ctx, kv.Txn{Then: []kv.Op{kv.Put(gatewayPrefix+address, value), kv.Prefix(gatewayPrefix).Keys()}})
	if err != nil {
		return seen, err
	}
	next := map[int64]time.Time{}
	for _, p := range res.Replies[1].Pairs {
		if next[p.Rev] = cmp.Or(seen[p.Rev], time.Now()); time.Since(next[p.Rev]) > announcedFor && err == nil {
			_, err = l.conn.retry(ctx, kv.Txn{If: []kv.Cmp{kv.Unchanged(p.Key, p.Rev)}, Then: []kv.Op{kv.Delete(p.Key)}})
		}
	}
	return next, err
}

// Gateways returns the addresses that gateways have announced, and the names of those that have given IP addresses instead.
func (l *Ledger) Gateways(ctx context.Context) (addresses, aliases []string, err error) {
	res, err := l.conn.retry(ctx, kv.Txn{Then: []kv.Op{kv.Prefix(gatewayPrefix)}})
	if err != nil {
		return nil, nil, err
	}
	for _, p := range res.Replies[0].Pairs {
		name := strings.TrimPrefix(p.Key, gatewayPrefix)
		if _, ips, ok := strings.Cut(string(p.Value), " "); ok {
			addresses, aliases = append(addresses, strings.Fields(ips)...), append(aliases, name)
		} else {
			addresses = append(addresses, name)
		}
	}
	return addresses, aliases, nil
}

// GatewayVersions returns the version that each gateway last announced, by its address.
func (l *Ledger) GatewayVersions(ctx context.Context) (map[string]string, error) {
	res, err := l.conn.retry(ctx, kv.Txn{Then: []kv.Op{kv.Prefix(gatewayPrefix)}})
	if err != nil {
		return nil, err
	}
	versions := map[string]string{}
	for _, p := range res.Replies[0].Pairs {
		versions[strings.TrimPrefix(p.Key, gatewayPrefix)], _ = decodeGatewayBuild(p)
	}
	return versions, nil
}

// decodeGatewayBuild returns a gateway's version, and the highest level that it knows.
func decodeGatewayBuild(p kv.Pair) (string, level.Level) {
	build, _, _ := strings.Cut(string(p.Value), " ")
	name, top, _ := strings.Cut(build, levelSeparator)
	return name, parseLevel(top)
}

// NoteServing shows that a gateway could take a renewal just now. So it waits in the queue in which a renewal would.
func (l *Ledger) NoteServing(ctx context.Context) error {
	ch := &change{hints: []string{servedKey}}
	_, err := l.conn.apply(ctx, ch)
	return err
}
