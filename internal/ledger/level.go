package ledger

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/forkyard/forkyard/internal/ledger/internal/recordpb"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/level"
)

// Raising the level first bars the builds that lack it, and only then turns its formats on. Builds of level 1 know of no
// levels, so the bar is made of things that they do check. See journal/cluster-level.md.
const (
	// barSeparator parts the cluster's id from the least level that a build must have, in clusterKey's value. To a build of
	// level 1 that has been running, this is another cluster, so it opens no lane and reads no roots. One that starts later
	// takes all of it for the id, which no store accepts in a name.
	barSeparator = "/.level-"
	// barKey is no member, and sorts before them all. A build of level 1 cannot decode it, and says so by this name. It then
	// knows of no member: its gateway and its host do not start, and its janitor fences nobody and takes no task.
	barKey = memberPrefix + " (the cluster's level has been raised: upgrade this role)"
	// barValue is a record of a format that will never exist.
	barValue = "\xff"
)

// ErrTooOld means that the cluster's level has been raised above this build's.
var ErrTooOld = errors.New("this build is too old for the cluster's level: upgrade it")

// An OlderRolesError names the roles that keep the level from being raised.
type OlderRolesError struct{ Roles []string }

func (e *OlderRolesError) Error() string {
	const most = 20
	names := strings.Join(e.Roles[:min(len(e.Roles), most)], ", ")
	if len(e.Roles) > most {
		names += fmt.Sprintf(" and %d more", len(e.Roles)-most)
	}
	return fmt.Sprintf("these run a build older than level %d: %s", level.Top, names)
}

// readMembers is the read of every member's record.
func readMembers() kv.Op { return kv.Prefix(memberPrefix).After(barKey) }

// bar is the writes that keep builds below level.Top out of a cluster.
func bar(cluster string) []kv.Op {
	return []kv.Op{kv.Put(clusterKey, fmt.Appendf(nil, "%s%s%d", cluster, barSeparator, level.Top)), kv.Put(barKey, []byte(barValue))}
}

func putTopLevel() kv.Op { return kv.Put(levelKey, binary.AppendUvarint(nil, uint64(level.Top))) }

// decodeCluster returns the cluster's id, and the least level of a build that may act in it.
func decodeCluster(p kv.Pair) (id string, least level.Level) {
	id, number, _ := strings.Cut(string(p.Value), barSeparator)
	return id, parseLevel(number)
}

// parseLevel reads a level in decimal. What has none is from level 1.
func parseLevel(number string) level.Level {
	n, _ := strconv.ParseUint(number, 10, 32)
	return max(level.Level(n), level.One)
}

// checkCluster fails unless clusterKey's pair is that of this ledger's cluster, and lets this build in.
func (l *Ledger) checkCluster(p kv.Pair) error {
	switch id, least := decodeCluster(p); {
	case id != l.cluster:
		return ErrWrongCluster
	case least > level.Top:
		return fmt.Errorf("%w; it has level %d, and the cluster %d", ErrTooOld, level.Top, least)
	}
	return nil
}

// Level is the cluster's level, as far as this build has it. It never falls, and never waits. It lags by at most a
// renewal or a refresh of Members, which is safe: every build reads the levels below.
func (l *Ledger) Level() level.Level { return level.Level(l.level.Load()) }

// noteLevel takes in levelKey's pair, and returns the level that it has.
func (l *Ledger) noteLevel(p kv.Pair) level.Level {
	n, _ := binary.Uvarint(p.Value)
	found := max(level.Level(n), level.One)
	for known := l.Level(); known < min(found, level.Top); known = l.Level() {
		l.level.CompareAndSwap(uint32(known), uint32(min(found, level.Top)))
	}
	return found
}

// GetLevel reads the cluster's level. After a restore of etcd it can be below Level.
func (l *Ledger) GetLevel(ctx context.Context) (level.Level, error) {
	reply, err := l.readOne(ctx, kv.Get(levelKey))
	return l.noteLevel(reply.One()), err
}

// RaiseLevel raises the cluster's level to level.Top, for good. Once it has returned, no older build can write a record,
// fence or collect. It fails with an *OlderRolesError while any is known, unless force is set: then their sandboxes are lost.
// Call it again if it fails in any other way.
func (l *Ledger) RaiseLevel(ctx context.Context, force bool) error {
	res, err := l.read(ctx, kv.Get(clusterKey), kv.Get(levelKey))
	if err != nil {
		return err
	}
	cluster := res.Replies[0].One()
	if err := l.checkCluster(cluster); err != nil || l.noteLevel(res.Replies[1].One()) == level.Top {
		return err
	}
	if _, least := decodeCluster(cluster); least < level.Top && !force {
		if err := l.refuseOlderRoles(ctx); err != nil {
			return err
		}
	}
	barring := &change{writes: bar(l.cluster), hints: []string{rosterKey}}
	barring.require(kv.Unchanged(clusterKey, cluster.Rev), ErrConflict)
	rev, err := l.apply(ctx, barring)
	if err == nil {
		err = l.closeOlderLanes(ctx)
	}
	if err == nil {
		err = l.markOlderDead(ctx)
	}
	if err == nil {
		raising := &change{writes: []kv.Op{putTopLevel()}, hints: []string{rosterKey}}
		raising.require(kv.Unchanged(clusterKey, rev), ErrConflict)
		_, err = l.apply(ctx, raising)
	}
	if errors.Is(err, ErrConflict) { // another is raising it too
		return l.RaiseLevel(ctx, force)
	}
	if err == nil {
		_, err = l.GetLevel(ctx)
	}
	return err
}

// olderMembers returns the live members whose builds lack level.Top.
func (l *Ledger) olderMembers(ctx context.Context) ([]Status, error) {
	view := l.NewPeers()
	err := view.Refresh(ctx)
	return slices.DeleteFunc(slices.Clone(view.List()), func(s Status) bool { return s.State != Live || s.Level >= level.Top }), err
}

func (l *Ledger) refuseOlderRoles(ctx context.Context) error {
	members, err := l.olderMembers(ctx)
	if err != nil {
		return err
	}
	gateways, err := l.readOne(ctx, kv.Prefix(gatewayPrefix))
	if err != nil {
		return err
	}
	var roles []string
	for _, s := range members {
		roles = append(roles, string(s.Role)+" "+s.Name)
	}
	for _, p := range gateways.Pairs {
		if _, top := decodeGatewayBuild(p); top < level.Top {
			roles = append(roles, "gateway "+suffix(p.Key, gatewayPrefix, 0))
		}
	}
	if len(roles) > 0 {
		return &OlderRolesError{roles}
	}
	return nil
}

// closeOlderLanes ends the writes of older builds, those in flight too. They can open no more lanes.
// It overwrites their keys, as a late try at opening one would make a deleted key again.
func (l *Ledger) closeOlderLanes(ctx context.Context) error {
	return l.eachPage(ctx, kv.Prefix(lanePrefix), func(pairs []kv.Pair) error {
		var changes []*change
		for _, p := range pairs {
			var m recordpb.Lane
			if unmarshal(p, &m) == nil && level.Level(m.Level) < level.Top {
				ch := new(change)
				ch.put(p.Key, []byte(barValue))
				changes = append(changes, ch)
			}
		}
		return errors.Join(l.applyEach(ctx, changes)...)
	})
}

// markOlderDead ends the renewals of older builds, which take no lane.
func (l *Ledger) markOlderDead(ctx context.Context) error {
	members, err := l.olderMembers(ctx)
	if err != nil {
		return err
	}
	changes := make([]*change, len(members))
	for i, s := range members {
		if changes[i], err = markDead(s); err != nil {
			return err
		}
	}
	return unlessConflict(l.applyEach(ctx, changes)) // a conflict means that it is dead or fenced already
}
