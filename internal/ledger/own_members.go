package ledger

import (
	"context"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// A backup of etcd lists the hosts and janitors of the cluster that it was taken from. In a restore test they still serve that
// cluster, and they accept calls from any role that has its keys. So no role calls a member until it has seen that member
// register or renew in its own etcd.

// noteRenewals sets RenewsHere. retried says that etcd failed a request between the two views.
//
// A newer backup may be restored under a running role, and every member's beat is then later than before. A restore interrupts
// etcd, so after an interruption a member must be seen to renew once more.
func (v *view) noteRenewals(old *view, retried bool) {
	uninterrupted := !retried && v.at.Sub(old.at) < ShortTerm
	for i := range v.list {
		var was Status
		s := &v.list[i]
		if j, known := old.index[s.ID]; known {
			was = old.list[j]
		}
		s.justRenewed = old.rev != 0 && s.Beat > old.rev
		s.RenewsHere = was.RenewsHere || s.justRenewed && (uninterrupted || was.justRenewed)
	}
}

// OwnHosts is for a host, whose view of the members has no beats. A host does not outlive a restore of its etcd.
type OwnHosts struct {
	members *Members
	// began is the revision of the first List.
	began int64
	own   map[IncarnationID]bool
}

// NewOwnHosts returns one that has seen no host yet.
func (m *Members) NewOwnHosts() *OwnHosts { return &OwnHosts{members: m} }

// List returns the live hosts that have registered or renewed since its first call. Calls must not overlap.
func (o *OwnHosts) List(ctx context.Context) (hosts []Status, err error) {
	if err := o.members.Refresh(ctx); err != nil {
		return nil, err
	}
	if o.began == 0 {
		o.began, _ = o.members.Revision()
		return nil, nil
	}
	var renewed map[IncarnationID]bool
	own := map[IncarnationID]bool{}
	for _, s := range o.members.List() {
		if s.Role != Host || s.State != Live {
			continue
		}
		known := o.own[s.ID] || s.rev > o.began
		if !known && renewed == nil {
			if renewed, err = o.renewed(ctx); err != nil {
				return nil, err
			}
		}
		if known || renewed[s.ID] {
			own[s.ID] = true
			hosts = append(hosts, s)
		}
	}
	o.own = own
	return hosts, nil
}

func (o *OwnHosts) renewed(ctx context.Context) (map[IncarnationID]bool, error) {
	beats, err := o.members.ledger.conn.readOne(ctx, kv.Prefix(beatPrefix).Keys())
	renewed := map[IncarnationID]bool{}
	for _, beat := range beats.Pairs {
		renewed[IncarnationID(suffix(beat.Key, beatPrefix, 0))] = beat.Rev > o.began
	}
	return renewed, err
}
