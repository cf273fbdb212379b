package egress

import (
	"context"
	"crypto/rand"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"golang.org/x/net/dns/dnsmessage"
)

// A name is allowed by allowing the addresses that the host's resolver has given for it. The relay reads no
// TLS or HTTP, so any other site that shares such an address can be reached too.

const (
	// maxKnownNames bounds what a jail can make the daemon remember.
	maxKnownNames = 4096
	// refreshInterval is how often a jail can make the daemon look up all of its allowed names.
	refreshInterval = 10 * time.Second
)

// A KnownName is one address that the resolver has given for a name.
type KnownName struct {
	Name string
	Addr netip.Addr
}

// KnownNames has the latest of those that a sandbox's programs may have kept. The zero value is ready for use.
type KnownNames struct {
	mu   sync.Mutex
	list []KnownName // the oldest first
}

// All returns them, the oldest first.
func (k *KnownNames) All() []KnownName {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Clone(k.list)
}

// Add makes these the latest.
func (k *KnownNames) Add(latest []KnownName) {
	again := map[KnownName]bool{}
	for _, known := range latest {
		again[known] = true
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.list = append(slices.DeleteFunc(k.list, func(old KnownName) bool { return again[old] }), latest...)
	k.list = slices.Delete(k.list, 0, max(0, len(k.list)-maxKnownNames))
}

func (k *KnownNames) of(addr netip.Addr) (names []string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, known := range k.list {
		if known.Addr == addr {
			names = append(names, known.Name)
		}
	}
	return names
}

// learn notes the addresses in a resolver's answer, for any name: a later policy may list it. A resolver may send back
// what it was sent, so a query that has answers of its own teaches nothing.
func (k *KnownNames) learn(query, answer []byte) {
	var asked, told dnsmessage.Message
	if asked.Unpack(query) != nil || asked.OpCode != 0 || len(asked.Answers) > 0 ||
		told.Unpack(answer) != nil || !told.Response || told.RCode != dnsmessage.RCodeSuccess {
		return
	}
	var latest []KnownName
	name := nameIn(&told)
	for _, record := range told.Answers {
		if a, ok := record.Body.(*dnsmessage.AResource); ok && name != "" {
			latest = append(latest, KnownName{name, netip.AddrFrom4(a.A)})
		}
	}
	k.Add(latest)
}

// nameIn returns the name that a message asks about, or "" unless there is exactly one, in ASCII.
func nameIn(message *dnsmessage.Message) string {
	if len(message.Questions) != 1 || strings.ContainsFunc(message.Questions[0].Name.String(), func(c rune) bool { return c > unicode.MaxASCII }) {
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

// noSuchName is the answer to a query that the policy forbids.
func noSuchName(query []byte) (answer []byte) {
	var message dnsmessage.Message
	_ = message.Unpack(query)         // as much of it as can be read is sent back
	answer, _ = (&dnsmessage.Message{ // a query that cannot be packed again gets an empty datagram
		Header:    dnsmessage.Header{ID: message.ID, Response: true, RecursionAvailable: true, RCode: dnsmessage.RCodeNameError},
		Questions: message.Questions,
	}).Pack()
	return answer
}

// refreshNames looks up the allowed names, other than wildcards. It is for a program that has an address
// from a file, or from a save below level 3.
func (r *relay) refreshNames(ctx context.Context, policy *Policy) {
	r.refreshing.Lock()
	defer r.refreshing.Unlock()
	if r.refreshedFor == policy && time.Since(r.refreshed) < refreshInterval {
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
		if err != nil {
			continue
		}
		if header, err := new(dnsmessage.Parser).Start(r.lookUp(r.life, "udp", query)); err == nil && header.Truncated {
			r.lookUp(r.life, "tcp", query)
		}
	}
	r.refreshed, r.refreshedFor = time.Now(), policy
}
