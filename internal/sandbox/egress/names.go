package egress

import (
	"context"
	"crypto/rand"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// A name is allowed by allowing the addresses that the host's resolver has given for it. The relay reads no
// TLS or HTTP, so any other site that shares such an address can be reached too.

const (
	// maxKnownAddresses and maxNamesPerAddress bound what a jail can make the daemon remember.
	maxKnownAddresses  = 4096
	maxNamesPerAddress = 4
	// refreshInterval is how often a jail can make the daemon look up all of its allowed names.
	refreshInterval = 10 * time.Second
)

// knownNames has the allowed names that each address has been seen to have.
type knownNames struct {
	mu    sync.Mutex
	names map[netip.Addr][]string

	// refreshing is held during a refresh, and guards the rest.
	refreshing   sync.Mutex
	refreshed    time.Time
	refreshedFor *Policy
}

func (k *knownNames) of(addr netip.Addr) []string {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.names[addr]
}

// learn notes the addresses in a resolver's answer, if it is for a name that the policy allows.
func (k *knownNames) learn(policy *Policy, answer []byte) {
	var message dnsmessage.Message
	if len(policy.Names) == 0 || message.Unpack(answer) != nil || !message.Response || message.RCode != dnsmessage.RCodeSuccess {
		return
	}
	name := nameIn(&message)
	if !policy.allowsName(name) {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.names == nil || len(k.names) >= maxKnownAddresses {
		k.names = map[netip.Addr][]string{}
	}
	for _, record := range message.Answers {
		a, ok := record.Body.(*dnsmessage.AResource)
		if !ok {
			continue
		}
		addr := netip.AddrFrom4(a.A)
		if old := k.names[addr]; !slices.Contains(old, name) {
			k.names[addr] = append([]string{name}, old[:min(len(old), maxNamesPerAddress-1)]...)
		}
	}
}

// nameIn returns the name that a message asks about, or "" unless there is exactly one.
func nameIn(message *dnsmessage.Message) string {
	if len(message.Questions) != 1 {
		return ""
	}
	return strings.ToLower(strings.TrimSuffix(message.Questions[0].Name.String(), "."))
}

// questionAlone packs a query for a listed name anew. A resolver may send back what it was sent, so no other record
// of the jail's may reach it. Only the size of answer that it takes is kept.
func questionAlone(policy *Policy, query []byte) (_ []byte, isListed bool) {
	var theirs dnsmessage.Message
	if theirs.Unpack(query) != nil || !policy.allowsName(nameIn(&theirs)) {
		return nil, false
	}
	ours := dnsmessage.Message{Header: dnsmessage.Header{ID: theirs.ID, RecursionDesired: theirs.RecursionDesired}, Questions: theirs.Questions}
	for _, record := range theirs.Additionals {
		if record.Header.Type == dnsmessage.TypeOPT {
			size := dnsmessage.Resource{Body: &dnsmessage.OPTResource{}}
			_ = size.Header.SetEDNS0(min(int(record.Header.Class), maxDNSSize), dnsmessage.RCodeSuccess, false) // never fails
			ours.Additionals = []dnsmessage.Resource{size}
		}
	}
	packed, err := ours.Pack()
	return packed, err == nil
}

// refuseLookup returns the answer to a query that the policy forbids, which is that the name does not exist.
func refuseLookup(policy *Policy, query []byte) (answer []byte, refused bool) {
	if policy.allowsAnyLookup() {
		return nil, false
	}
	var message dnsmessage.Message
	if _, isListed := questionAlone(policy, query); isListed {
		return nil, false
	}
	_ = message.Unpack(query)         // as much of it as can be read is sent back
	answer, _ = (&dnsmessage.Message{ // a query that cannot be packed again gets an empty datagram
		Header:    dnsmessage.Header{ID: message.ID, Response: true, RecursionAvailable: true, RCode: dnsmessage.RCodeNameError},
		Questions: message.Questions,
	}).Pack()
	return answer, true
}

// refreshNames looks up the allowed names, other than wildcards. It is for a program that has an address
// from before a fork or a pause, when another relay saw the answer.
func (r *relay) refreshNames(ctx context.Context, policy *Policy) {
	k := &r.known
	k.refreshing.Lock()
	defer k.refreshing.Unlock()
	if k.refreshedFor == policy && time.Since(k.refreshed) < refreshInterval {
		return
	}
	// Each lookup takes a descriptor that no limit counts, so they go one at a time.
	for _, text := range policy.Names {
		name, err := dnsmessage.NewName(text + ".")
		if err != nil || strings.HasPrefix(text, "*") || ctx.Err() != nil {
			continue
		}
		var id [2]byte
		_, _ = rand.Read(id[:]) // never fails
		query, err := (&dnsmessage.Message{
			Header:    dnsmessage.Header{ID: be.Uint16(id[:]), RecursionDesired: true},
			Questions: []dnsmessage.Question{{Name: name, Type: dnsmessage.TypeA, Class: dnsmessage.ClassINET}},
		}).Pack()
		if err == nil {
			r.lookUp(query)
		}
	}
	k.refreshed, k.refreshedFor = time.Now(), policy
}
