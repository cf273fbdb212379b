package ledger

import (
	"crypto/rand"
	"encoding/base32"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/blake3"
)

// The key space. Keys are short because etcd holds every one in memory.
const (
	// Roots.
	sandboxPrefix  = "fy/s/" // + id, or a group's name
	snapshotPrefix = "fy/n/" // + id
	imagePrefix    = "fy/i/" // + name
	uploadPrefix   = "fy/u/" // + incarnation + upload
	pendingPrefix  = "fy/p/" // + family: hides its children

	// A family is the children of one fork, whose ids start with its name.
	// Labels are indexed by family, which makes a fork 16 times cheaper.
	familyPrefix      = "fy/f/" // + family
	familyLabelPrefix = "fy/l/" // + label hash + family: its size; or + id (labels.go)
	shrunkPrefix      = "fy/x/" // + family: it may be empty now
	forgetPrefix      = "fy/r/" // + time + family: it is empty, and can go then

	// The keys of calls that leave no record, or one that can be deleted.
	spentPrefix       = "fy/y/" // + name
	spentExpiryPrefix = "fy/z/" // + time + name

	// Indexes, written in the same transaction as their records.
	snapshotLabelPrefix  = "fy/k/" // + label hash + id
	ownerPrefix          = "fy/o/" // + incarnation + id
	groupSizePrefix      = "fy/a/" // + weight + members + group
	stampPrefix          = "fy/c/" // + shard: the last transaction that may have changed it
	tombstonePrefix      = "fy/t/" // + id
	sandboxExpiryPrefix  = "fy/e/" // + time + id
	snapshotExpiryPrefix = "fy/d/" // + time + id

	memberPrefix      = "fy/m/"  // + incarnation: exists until it is fenced
	beatPrefix        = "fy/b/"  // + incarnation: its load; exists while it is live
	reservationPrefix = "fy/v/"  // + incarnation
	gatewayPrefix     = "fy/g/"  // + address: when it last announced itself
	missingPrefix     = "fy/h/"  // + name: a host that has died and not come back
	delayPrefix       = "fy/q/"  // + a random name: labels whose forks should wait
	lanePrefix        = "fy/w/"  // + a random name
	refusalPrefix     = "fy/w/~" // + a lane's name + a place in its batches. It is empty, so no build takes it for a lane.

	turnPrefix = "fy/turn/" // + the hash of a name: who is doing that work
	runPrefix  = "fy/run/"  // + the hash of a name: its lease

	// Holds and the resumes that end them, from level 5 on (holds.go).
	orderPrefix        = "fy/hold/"
	labelOrderPrefix   = orderPrefix + "l" // + the hash of a call's labels
	sandboxOrderPrefix = orderPrefix + "s" // + id
	labelOrdersKey     = "fy/held"         // put with any hold by label

	// BackupPrefix starts the key of each running backup's collection lock. Package etcdcopy puts it with a lease of etcd's,
	// so that it ends with that process.
	BackupPrefix = "fy/backup/"

	clusterKey     = "fy/cluster"
	levelKey       = "fy/level"  // absent at level 1
	rosterKey      = "fy/roster" // put whenever a member record may have changed
	imagesKey      = "fy/images" // put with any image, from level 2 on
	capacityKey    = "fy/capacity"
	usageKey       = "fy/usage"
	servedKey      = "fy/served" // put all the time by each gateway that takes calls
	agesKey        = "fy/ages"
	fineAgesKey    = "fy/fine-ages"
	markKey        = "fy/mark"
	storedMarkKey  = "fy/mark-stored"
	wantedMarkKey  = "fy/mark-wanted" // put by a role that waits for a new mark
	storeMovedKey  = "fy/store-moved" // put when the cluster may move to another copy of its store
	heardKey       = "fy/mark-heard"  // the asks that the last mark has found, from level 3 on
	holdKey        = "fy/collection-held"
	coldStartKey   = "fy/cold-start"  // locks collection until a take-over gives it a value, from level 4 on
	provisionalKey = "fy/provisional" // until a janitor founds the cluster
	restoredKey    = "fy/restored"
	witnessKey     = "fy/witness"       // its version is the count of a Witness
	savedKey       = "fy/witness-saved" // the latest savedWitness, from level 4 on
	eraKey         = "fy/era"           // the floor of the last restore
	floorKey       = "fy/floor"         // after a restore: the generation to which sandboxes are still being raised
)

// Names are lower-case letters and digits, so that ids fit in host names.
const (
	alphabet = "0123456789abcdefghjkmnpqrstvwxyz"
	nameLen  = 16 // 80 bits
	childLen = 4  // hexadecimal digits
	timeLen  = 12 // hexadecimal digits, of milliseconds
)

var nameEncoding = base32.NewEncoding(alphabet).WithPadding(base32.NoPadding)

// DeriveID returns the id that parts stand for: 16 letters and digits. Deriving
// a snapshot's id from its idempotency key makes a repeated call conflict.
func DeriveID(parts ...string) string {
	sum := blake3.Sum256(fmt.Appendf(nil, "%q", parts))
	return nameEncoding.EncodeToString(sum[:nameLen*5/8])
}

func randomName() string { return DeriveID(rand.Text()) }

func familyName(key string) string { return DeriveID("fork", key) }

func childID(family string, i int) string { return family + hexDigits(int64(i), childLen) }

// hexDigits writes n in that many digits, which must be enough.
func hexDigits(n int64, digits int) string { return strconv.FormatInt(n|1<<(4*digits), 16)[1:] }

// Family returns what a sandbox's id shares with those of its siblings.
func Family(id string) string { return id[:min(len(id), nameLen)] }

// labelHashes returns each label's name in the indexes. Readers check
// the labels themselves, so a collision would only cost time.
func labelHashes(labels map[string]string) []string {
	hashes := make([]string, 0, len(labels))
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		hashes = append(hashes, labelHash(name, labels[name]))
	}
	return hashes
}

func labelHash(name, value string) string { return DeriveID("label", name, value) }

// timeKey rounds up, so that nothing is due early.
func timeKey(t time.Time) string {
	return hexDigits(min(max(t.UnixMilli()+1, 0), 1<<(4*timeLen)-1), timeLen)
}

// suffix returns what follows prefix and skip more bytes in key.
func suffix(key, prefix string, skip int) string {
	rest := strings.TrimPrefix(key, prefix)
	return rest[min(skip, len(rest)):]
}

// timeIn undoes timeKey, in a key that has it after prefix.
func timeIn(key, prefix string) time.Time {
	ms, _ := strconv.ParseInt(key[len(prefix):min(len(key), len(prefix)+timeLen)], 16, 64) // nonsense is long over
	return time.UnixMilli(ms - 1)
}
