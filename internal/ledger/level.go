package ledger

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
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

// An OlderRolesError names the roles that keep the cluster from being raised to Level.
type OlderRolesError struct {
	Level level.Level
	Roles []string
}

func (e *OlderRolesError) Error() string {
	const most = 20
	names := strings.Join(e.Roles[:min(len(e.Roles), most)], ", ")
	if len(e.Roles) > most {
		names += fmt.Sprintf(" and %d more", len(e.Roles)-most)
	}
	return fmt.Sprintf("these run a build older than level %d: %s", e.Level, names)
}

// readMembers is the read of every member's record.
func readMembers() kv.Op { return kv.Prefix(memberPrefix).After(barKey) }

// bar is the writes that keep builds below least out of a cluster.
func bar(cluster string, least level.Level) []kv.Op {
	return []kv.Op{kv.Put(clusterKey, fmt.Appendf(nil, "%s%s%d", cluster, barSeparator, least)), kv.Put(barKey, []byte(barValue))}
}

func putLevel(to level.Level) kv.Op { return kv.Put(levelKey, binary.AppendUvarint(nil, uint64(to))) }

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
func (conn *connection) checkCluster(p kv.Pair) error {
	switch id, least := decodeCluster(p); {
	case id != conn.cluster:
		return ErrWrongCluster
	case least > level.Top:
		return fmt.Errorf("%w; it has level %d, and the cluster %d", ErrTooOld, level.Top, least)
	}
	return nil
}

// Level is the cluster's level, as far as this build has it, and at least level.Oldest. It never falls, and never waits. It lags by at most a
// renewal or a refresh of Members, which is safe: every build reads the levels below.
func (l *Ledger) Level() level.Level { return l.conn.knownLevel() }

func (conn *connection) knownLevel() level.Level { return level.Level(conn.level.Load()) }

// noteLevel takes in levelKey's pair, and returns the level that it has.
func (conn *connection) noteLevel(p kv.Pair) level.Level {
	n, _ := binary.Uvarint(p.Value)
	found := max(level.Level(n), level.One)
	for known := conn.knownLevel(); known < min(found, level.Top); known = conn.knownLevel() {
		conn.level.CompareAndSwap(uint32(known), uint32(min(found, level.Top)))
	}
	return found
}

// GetLevel reads the cluster's level. After a restore of etcd it can be below Level.
func (l *Ledger) GetLevel(ctx context.Context) (level.Level, error) {
	reply, err := l.conn.readOne(ctx, kv.Get(levelKey))
	return l.conn.noteLevel(reply.One()), err
}

// RaiseLevel raises the cluster's level to level.Top, for good. Once it has returned, no older build can write a record,
// fence or collect. It fails with an *OlderRolesError while any is known, unless force is set: then their sandboxes are lost.
// Call it again if it fails in any other way.
func (l *Ledger) RaiseLevel(ctx context.Context, force bool) error {
	return l.raise(ctx, level.Top, func() error {
		if force {
			return nil
		}
		members, err := l.liveMembers(ctx)
		if err != nil {
			return err
		}
		return l.refuseOlderRoles(ctx, level.Top, members)
	})
}

// raiseToOldest brings a cluster up to the lowest level that this build writes. No role of this build can have run there, so
// nobody may have noticed that the older roles have stopped: a member counts only if it is seen to renew. Gateways do not renew,
// and are listed for a day after they stop. They count unless no member runs, when they have nothing to serve.
func (l *Ledger) raiseToOldest(ctx context.Context) error {
	if l.Level() >= level.Oldest {
		return nil
	}
	return l.raise(ctx, level.Oldest, func() error {
		running, err := l.renewingMembers(ctx)
		if err != nil || len(running) == 0 {
			return err
		}
		if err := l.refuseOlderRoles(ctx, level.Oldest, running); err != nil {
			return fmt.Errorf("%w. This build runs only beside %s or later. Stop every role and start this build, or upgrade to %[2]s first and run `forkyard raise-level`", err, level.OldestRelease)
		}
		return nil
	})
}

// raise asks permit, unless the older builds have been barred already.
func (l *Ledger) raise(ctx context.Context, to level.Level, permit func() error) error {
	res, err := l.conn.read(ctx, kv.Get(clusterKey), kv.Get(levelKey))
	if err != nil {
		return err
	}
	cluster := res.Replies[0].One()
	if err := l.conn.checkCluster(cluster); err != nil || l.conn.noteLevel(res.Replies[1].One()) >= to {
		return err
	}
	// The bar is written only once, so that roles which start together do not make each other begin again.
	rev := cluster.Rev
	if _, least := decodeCluster(cluster); least < to {
		if err := permit(); err != nil {
			return err
		}
		barring := &change{writes: bar(l.conn.cluster, to), hints: []string{rosterKey}}
		barring.require(kv.Unchanged(clusterKey, rev), ErrConflict)
		rev, err = l.conn.apply(ctx, barring)
	}
	if err == nil {
		err = l.closeOlderLanes(ctx, to)
	}
	if err == nil {
		err = l.markOlderDead(ctx, to)
	}
	if err == nil {
		raising := &change{writes: []kv.Op{putLevel(to)}, hints: []string{rosterKey}}
		raising.require(kv.Unchanged(clusterKey, rev), ErrConflict)
		_, err = l.conn.apply(ctx, raising)
	}
	if errors.Is(err, ErrConflict) { // another is raising it too
		return l.raise(ctx, to, permit)
	}
	if err == nil {
		_, err = l.GetLevel(ctx)
	}
	return err
}

func (l *Ledger) liveMembers(ctx context.Context) ([]Status, error) {
	view := l.NewPeers()
	err := view.Refresh(ctx)
	return slices.DeleteFunc(slices.Clone(view.List()), func(s Status) bool { return s.State != Live }), err
}

// renewingMembers returns the live members that renew while it watches, which is for twice as long as a janitor would wait to fence them.
func (l *Ledger) renewingMembers(ctx context.Context) ([]Status, error) {
	began, err := l.conn.read(ctx, kv.Get(rosterKey))
	if err != nil {
		return nil, err
	}
	members, err := l.liveMembers(ctx)
	if err != nil || len(members) == 0 {
		return nil, err
	}
	longest := slices.MaxFunc(members, func(a, b Status) int { return cmp.Compare(a.Term, b.Term) }).Term
	slog.Info("the cluster is below this build's lowest level; checking whether its roles still run", "level", l.Level())
	if err := sleep(ctx, 2*FenceDelay(max(longest, ShortTerm))); err != nil {
		return nil, err
	}
	beats, err := l.conn.readOne(ctx, kv.Prefix(beatPrefix).Keys())
	if err != nil {
		return nil, err
	}
	renewed := map[string]bool{}
	for _, p := range beats.Pairs {
		renewed[p.Key] = p.Rev > began.Rev
	}
	members, err = l.liveMembers(ctx)
	return slices.DeleteFunc(members, func(s Status) bool { return !renewed[beatPrefix+string(s.ID)] }), err
}

// refuseOlderRoles fails if any of members, or any gateway that has not been shut out already, lacks a level.
func (l *Ledger) refuseOlderRoles(ctx context.Context, to level.Level, members []Status) error {
	gateways, err := l.conn.readOne(ctx, kv.Prefix(gatewayPrefix))
	if err != nil {
		return err
	}
	current, err := l.GetLevel(ctx)
	if err != nil {
		return err
	}
	var roles []string
	for _, s := range members {
		if s.Level < to {
			roles = append(roles, string(s.Role)+" "+s.Name)
		}
	}
	for _, p := range gateways.Pairs {
		if _, top := decodeGatewayBuild(p); current <= top && top < to {
			roles = append(roles, "gateway "+suffix(p.Key, gatewayPrefix, 0))
		}
	}
	if len(roles) > 0 {
		return &OlderRolesError{to, roles}
	}
	return nil
}

// closeOlderLanes ends the writes of older builds, those in flight too. They can open no more lanes.
// It overwrites their keys, as a late try at opening one would make a deleted key again.
func (l *Ledger) closeOlderLanes(ctx context.Context, to level.Level) error {
	return l.conn.eachPage(ctx, kv.Prefix(lanePrefix), func(pairs []kv.Pair) error {
		var changes []*change
		for _, p := range pairs {
			var m recordpb.Lane
			if unmarshal(p, &m) == nil && level.Level(m.Level) < to {
				ch := new(change)
				ch.put(p.Key, []byte(barValue))
				changes = append(changes, ch)
			}
		}
		return errors.Join(l.conn.applyEach(ctx, changes)...)
	})
}

// markOlderDead ends the renewals of older builds, which take no lane.
func (l *Ledger) markOlderDead(ctx context.Context, to level.Level) error {
	members, err := l.liveMembers(ctx)
	if err != nil {
		return err
	}
	members = slices.DeleteFunc(members, func(s Status) bool { return s.Level >= to })
	changes := make([]*change, len(members))
	for i, s := range members {
		if changes[i], err = markDead(s); err != nil {
			return err
		}
	}
	return unlessConflict(l.conn.applyEach(ctx, changes)) // a conflict means that it is dead or fenced already
}
