//go:build known

package bugs

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/embedded"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/test/clustertest"
)

// OT-2.
func TestADrainOutlastsItsDaemon(t *testing.T) {
	c, ctx := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB"), t.Context()
	was := must(c.Status(ctx, true))(t).Hosts[0].Incarnation
	check(t, c.Command(ctx, "drain", "host0").Run())
	crash(t, c, "host0")
	var hosts []*api.HostStatus
	eventually(t, "only its successor is left", func() bool {
		hosts = must(c.Status(ctx, true))(t).Hosts
		return len(hosts) == 1 && !slices.Contains([]string{"", was}, hosts[0].Incarnation) && hosts[0].Load.GetMemoryLimit() > 0
	})
	if hosts[0].State != "draining" {
		t.Errorf("the drained host is %s", hosts[0].State)
	}
}

// RK-6.
func TestASpareJanitorDoesNotLiftTheCapacity(t *testing.T) {
	s, ctx := newSite(t), t.Context()
	s.start("limited", "janitor", "--name", "limited", "--store", s.path("store"), "--capacity", "600MiB")
	eventually(t, "it runs", func() bool { return s.status().Janitors == 1 })
	s.startJanitor("store")
	eventually(t, "both run", func() bool { return s.status().Janitors == 2 })
	s.end("janitor", syscall.SIGTERM)
	time.Sleep(10 * time.Second)
	records := must(ledger.Open(ctx, ledger.Config{Endpoints: s.etcd.Endpoints()}))(t)
	defer records.Close()
	if capacity := must(records.Accounts.GetStorage(ctx))(t).Capacity; capacity != 600<<20 {
		t.Errorf("the capacity is %d", capacity)
	}
}

type lagging struct{ io.Writer }

func (l lagging) Write(data []byte) (int, error) {
	time.Sleep(30 * time.Millisecond)
	return l.Writer.Write(data)
}

// distantEtcd returns an address that leads, with a delay, to the etcd that is current when a connection is made.
func distantEtcd(t *testing.T, current *atomic.Pointer[embedded.Server]) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	pass := func(to, from net.Conn) {
		defer to.Close()
		_, _ = io.Copy(lagging{to}, from)
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if etcd := current.Load(); etcd == nil {
				near.Close()
			} else if far, err := net.Dial("tcp", strings.TrimPrefix(etcd.Endpoints()[0], "http://")); err != nil {
				near.Close()
			} else {
				go pass(near, far)
				go pass(far, near)
			}
		}
	}()
	return listener.Addr().String()
}

// OT-15.
func TestAnEmptyMemberOfEtcdEndsNoHost(t *testing.T) {
	s, ctx := newSite(t), t.Context()
	var reinstalled atomic.Pointer[embedded.Server]
	records := must(ledger.Open(ctx, ledger.Config{Endpoints: append(s.etcd.Endpoints(), distantEtcd(t, &reinstalled))}))(t)
	defer records.Close()
	host := must(records.Register(ctx, ledger.Member{Name: "host", Role: ledger.Host}))(t)
	reinstalled.Store(must(embedded.Start(ctx, embedded.Config{Dir: t.TempDir(), NoSync: true}))(t))
	defer reinstalled.Load().Close()
	s.shutDown()
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	if err := records.Renew(ctx, host, nil); errors.Is(err, ledger.ErrDead) {
		t.Errorf("on the word of a stranger: %v", err)
	}
}

// OT-8.
func TestARoleLogsInAgainAfterARestore(t *testing.T) {
	s, ctx := newSite(t), t.Context()
	admin := must(clientv3.New(clientv3.Config{Endpoints: s.etcd.Endpoints(), Logger: zap.NewNop()}))(t)
	defer admin.Close()
	must(admin.UserAdd(ctx, "root", "secret"))(t)
	must(admin.UserGrantRole(ctx, "root", "root"))(t)
	for range 1500 { // a token ends in the number of its entry in etcd's log, which a restore begins again
		must(admin.Put(ctx, "other", ""))(t)
	}
	backup := s.backUpEtcd()
	must(admin.AuthEnable(ctx))(t)
	check(t, os.WriteFile(s.path("password"), []byte("secret"), 0o600))
	var current atomic.Pointer[embedded.Server]
	current.Store(s.etcd)
	records := must(ledger.Open(ctx, ledger.Config{Endpoints: []string{distantEtcd(t, &current)}, Login: kv.Login{User: "root", PasswordFile: s.path("password")}}))(t)
	defer records.Close()

	s.restoreEtcd(backup)
	admin = must(clientv3.New(clientv3.Config{Endpoints: s.etcd.Endpoints(), Logger: zap.NewNop()}))(t)
	defer admin.Close()
	must(admin.AuthEnable(ctx))(t)
	current.Store(s.etcd)
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	if _, err := records.Guard.GetStoreMark(ctx); err != nil {
		t.Errorf("after the restore: %v", err)
	}
}

// deploy runs a script on a machine of its own, with $D for a directory.
func deploy(t *testing.T, script string) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, "unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child", "bash", "-ec", "ip link set lo up\n"+script)
	cmd.Dir, cmd.Env = clustertest.Checkout(), append(os.Environ(), "D="+t.TempDir())
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}

// OT-3.
func TestAMemberIsReplacedWhileAnotherIsOut(t *testing.T) {
	check(t, exec.Command(clustertest.Checkout()+"/deploy/etcd.sh", "build").Run())
	deploy(t, `for i in 0 1 2 3 4; do echo "etcd$i 127.0.0.1 $((2379 + 2 * i))"; done >$D/layout
		deploy/etcd.sh $D up
		ask() { curl -sf --noproxy '*' "http://127.0.0.1:$1/v3/$2" -d "$3"; }
		id=$(ask 2387 maintenance/status {} | grep -oP 'member_id":"\K\d+')
		until ask 2379 cluster/member/remove "{\"ID\":\"$id\"}" >/dev/null; do sleep 1; done # as its own start does first
		PATIENCE=30 deploy/etcd.sh $D replace etcd3 || { grep -o 'member count is unequal' $D/log/etcd3.log; exit 1; }
		deploy/etcd.sh $D replace etcd4
		deploy/etcd.sh $D stop etcd1 etcd2; rm -r $D/etcd1 $D/etcd2
		deploy/etcd.sh $D start; deploy/etcd.sh $D wait`)
}

// OT-9. A process in the directory stands for the daemon that has got the pid after a reboot.
func TestAStalePidFileEndsNoOtherDaemon(t *testing.T) {
	deploy(t, `cd $D; sleep 99 & cd -; echo $! | tee $D/etcd0.pid >$D/etcd1.pid
		deploy/etcd.sh $D stop etcd0
		kill -0 $! || { echo the other daemon is gone; exit 1; }`)
}

// OT-10. A process that ignores SIGTERM stands for a host whose etcd and store have stopped first.
func TestAStopThatKillsAHostFails(t *testing.T) {
	deploy(t, `echo 127.0.0.1 etcd storage host >$D/machines
		trap '' TERM; cd $D; sleep 99 & cd -; echo $! >$D/host0.pid
		if PATIENCE=2 deploy/cluster.sh $D/machines $D stop host && ! kill -0 $!; then echo it has killed the host, and succeeded; exit 1; fi`)
}

// OT-10. A listener stands for a host that is still saving on another machine.
func TestAMachineKeepsItsEtcdUntilOtherHostsHaveStopped(t *testing.T) {
	check(t, exec.Command(clustertest.Checkout()+"/deploy/etcd.sh", "build").Run())
	deploy(t, `ip address add 198.18.0.9 dev lo; printf '127.0.0.1 etcd\n198.18.0.9 host\n' >$D/machines; export INSECURE=1
		python3 -c 'import socket, time; s = socket.create_server(("198.18.0.9", 7781)); time.sleep(180)' &
		deploy/cluster.sh $D/machines $D up
		until : </dev/tcp/198.18.0.9/7781; do sleep 0.1; done
		if PATIENCE=2 deploy/cluster.sh $D/machines $D stop || ! kill -0 $(<$D/etcd0.pid); then echo etcd has not waited; exit 1; fi
		kill $!; deploy/cluster.sh $D/machines $D stop; test ! -e $D/etcd0.pid`)
}

// OT-1.
func TestADrillOnTheRealStoreCollectsNothingWhileNoJanitorObjects(t *testing.T) {
	s, drill, ctx := newSite(t), newSite(t), t.Context()
	s.startJanitor("store")
	s.startHost("host", "store")
	check(t, s.importBare(ctx))
	drill.restoreEtcd(s.backUpEtcd())
	check(t, s.withState("since the backup").Pause(ctx))
	s.end("janitor", syscall.SIGTERM)
	check(t, os.Symlink(s.path("store"), drill.path("store")))
	drill.startJanitor("store")
	must(drill.run("fsck"))(t)
	if res, _ := drill.Collect(ctx); res.GetDeletedPacks() > 0 {
		t.Errorf("the drill has collected %d packs", res.DeletedPacks)
	}
}

// EB-5.
func TestARoleThatStartedBesideAnEmptyMemberFindsTheOthers(t *testing.T) {
	s, ctx := newSite(t), t.Context()
	s.startJanitor("store")
	must(s.run("gc"))(t)
	empty := must(embedded.Start(ctx, embedded.Config{Dir: t.TempDir(), NoSync: true}))(t)
	defer empty.Close()
	var others atomic.Pointer[embedded.Server]
	records := must(ledger.Open(ctx, ledger.Config{Endpoints: append(empty.Endpoints(), distantEtcd(t, &others), distantEtcd(t, &others)), Provisional: true}))(t)
	defer records.Close()
	others.Store(s.etcd)
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err := records.AwaitFounded(ctx); !errors.Is(err, ledger.ErrWrongCluster) {
		t.Errorf("it stays with the empty member: %v", err)
	}
}

// OW-6. A role has started on the empty etcd, and so has left a cluster there that nobody has founded.
func TestAnEtcdThatIsEmptyForAMomentEndsNoHost(t *testing.T) {
	s, other, ctx := newSite(t), newSite(t), t.Context()
	var current atomic.Pointer[embedded.Server]
	current.Store(s.etcd)
	records := must(ledger.Open(ctx, ledger.Config{Endpoints: []string{distantEtcd(t, &current)}}))(t)
	defer records.Close()
	host := must(records.Register(ctx, ledger.Member{Name: "host", Role: ledger.Host}))(t)
	current.Store(other.etcd)
	s.shutDown()
	_, _, raising := records.RaiseWitness(ctx, host)
	if err := errors.Join(raising, records.Renew(ctx, host, nil)); err == nil || errors.Is(err, ledger.ErrDead) {
		t.Errorf("beside an empty etcd: %v", err)
	}
	other.startJanitor("store")
	must(other.run("gc"))(t)
	if err := records.Renew(ctx, host, nil); !errors.Is(err, ledger.ErrDead) {
		t.Errorf("once another cluster has been founded: %v", err)
	}
}

// OW-7.
func TestAGatewayIsUnhealthyWhileEveryJanitorHasTheWrongStore(t *testing.T) {
	s := newSite(t)
	s.startOn(s.path("store"), s.path("store"))
	awaitHealth(t, s.url, http.StatusOK, "")
	s.end("janitor", syscall.SIGTERM)
	s.startJanitor("typo")
	awaitHealth(t, s.url, http.StatusServiceUnavailable, "wrong store")
}

// OW-5. The janitor's restart would found a second cluster in an etcd that has lost its data.
func TestUpLetsOnlyItsFirstJanitorFoundACluster(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB", "--new-cluster")
	first := c.PID("janitor")
	check(t, syscall.Kill(first, syscall.SIGKILL))
	var args []byte
	eventually(t, "it is started again", func() bool {
		pid, _ := os.ReadFile(filepath.Join(c.Dir, "janitor.pid"))
		args, _ = os.ReadFile("/proc/" + strings.TrimSpace(string(pid)) + "/cmdline")
		return strings.TrimSpace(string(pid)) != strconv.Itoa(first) && strings.Contains(string(args), "\x00janitor\x00")
	})
	if strings.Contains(string(args), "--new-cluster") {
		t.Errorf("it has %q", args)
	}
}
