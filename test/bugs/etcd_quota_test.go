package bugs

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/forkyard/forkyard/internal/ledger/embedded"
)

// Another user of etcd fills it, and the operator then follows docs/failures.md.
func TestRolesStartBesideAFullEtcdAndSayWhatItNeeds(t *testing.T) {
	t.Parallel()
	s, ctx := newSite(t), t.Context()
	s.startJanitor("store")
	must(s.run("gc"))(t)
	s.shutDown()
	s.etcd = must(embedded.Start(ctx, embedded.Config{Dir: s.path("etcd"), NoSync: true, Quota: 8 << 20}))(t)
	admin := must(clientv3.New(clientv3.Config{Endpoints: s.etcd.Endpoints(), Logger: zap.NewNop()}))(t)
	defer admin.Close()
	eventually(t, "etcd is full", func() bool {
		_, err := admin.Put(ctx, "filler", strings.Repeat("x", 256<<10))
		return err != nil && strings.Contains(err.Error(), "database space exceeded")
	})

	s.startGateway("gateway")
	awaitHealth(t, s.url, http.StatusServiceUnavailable, "NOSPACE")
	s.startJanitor("store")
	eventually(t, "the janitor names the alarm", func() bool {
		return strings.Contains(string(must(os.ReadFile(s.path("janitor.log")))(t)), "NOSPACE")
	})

	// A compaction frees pages, but the file keeps its size, and the quota counts the file.
	must(admin.Compact(ctx, must(admin.Delete(ctx, "filler"))(t).Header.Revision, clientv3.WithCompactPhysical()))(t)
	// The operator raises the quota a little and disarms the alarm, but does not defragment.
	// etcd measures its file only at each commit, so that can be a MiB past the first quota.
	raised := max(9<<20, must(admin.Status(ctx, s.etcd.Endpoints()[0]))(t).DbSize+512<<10)
	admin.Close()
	s.shutDown()
	s.etcd = must(embedded.Start(ctx, embedded.Config{Dir: s.path("etcd"), NoSync: true, Quota: raised}))(t)
	admin = must(clientv3.New(clientv3.Config{Endpoints: s.etcd.Endpoints(), Logger: zap.NewNop()}))(t)
	defer admin.Close()
	must(admin.AlarmDisarm(ctx, &clientv3.AlarmMember{Alarm: pb.AlarmType_NONE}))(t)
	s.startGateway("gateway")
	s.startJanitor("store")
	s.awaitProblem("etcdctl defrag")
	must(admin.Defragment(ctx, s.etcd.Endpoints()[0]))(t)
	eventually(t, "the advice has gone", func() bool {
		return !slices.ContainsFunc(s.status().Problems, func(problem string) bool { return strings.Contains(problem, "defrag") })
	})
}

// As after an operator has disarmed the alarm, and has neither defragmented nor raised the quota.
func TestAGatewayStartsThoughItsFirstWriteRaisesEtcdsAlarm(t *testing.T) {
	t.Parallel()
	s, ctx := newSite(t), t.Context()
	s.startJanitor("store")
	must(s.run("gc"))(t)
	admin := must(clientv3.New(clientv3.Config{Endpoints: s.etcd.Endpoints(), Logger: zap.NewNop()}))(t)
	must(admin.Put(ctx, "filler", strings.Repeat("x", 1<<20)))(t)
	admin.Close()
	s.shutDown()
	s.etcd = must(embedded.Start(ctx, embedded.Config{Dir: s.path("etcd"), NoSync: true, Quota: 1 << 20}))(t)

	s.startGateway("gateway")
	awaitHealth(t, s.url, http.StatusServiceUnavailable, "NOSPACE")
}
