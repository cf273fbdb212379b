package kv

import (
	"net/url"
	"testing"

	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
)

func TestAMembersQuotaIsReadFromItsMetrics(t *testing.T) {
	config := embed.NewConfig()
	config.Dir, config.QuotaBackendBytes, config.UnsafeNoFsync = t.TempDir(), 3<<30, true
	config.ListenClientUrls, config.ListenPeerUrls = []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}, nil
	config.EnableGRPCGateway, config.ZapLoggerBuilder = false, embed.NewZapLoggerBuilder(zap.NewNop())
	etcd, err := embed.StartEtcd(config)
	if err != nil {
		t.Fatal(err)
	}
	defer etcd.Close()
	<-etcd.Server.ReadyNotify()
	if got := newQuotaGauge(etcd.Clients[0].Addr().String(), false, nil).get(t.Context()); got != 3<<30 {
		t.Errorf("got %d", got)
	}
}
