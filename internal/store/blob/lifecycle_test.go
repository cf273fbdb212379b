package blob

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
)

func checkRules(t *testing.T, status int, reply string) error {
	s := openHosts(t, gateway(t, nil, func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Query().Has("lifecycle") {
			w.WriteHeader(status)
			fmt.Fprint(w, reply)
		}
		return true
	}))
	return CheckLifecycle(t.Context(), Prefixed(s, "cluster"))
}

func TestLifecycleRulesThatLoseSavesAreFound(t *testing.T) {
	const on, expire = "<Status>Enabled</Status>", "<Expiration><Days>30</Days></Expiration>"
	move := func(class string) string {
		return "<Transition><Days>30</Days><StorageClass>" + class + "</StorageClass></Transition>"
	}
	for harmful, rules := range map[bool][]string{
		true: {
			on + expire,
			on + "<Filter/><Expiration><Date>2099-01-01T00:00:00Z</Date></Expiration>",
			on + expire + "<Prefix>clu</Prefix>",
			on + expire + "<Filter><Prefix>cluster/packs/a</Prefix></Filter>",
			on + expire + "<Filter><And><Prefix>cluster/</Prefix><ObjectSizeGreaterThan>9</ObjectSizeGreaterThan></And></Filter>",
			on + "<AllVersionsExpiration><Days>1</Days></AllVersionsExpiration>",
			on + move("STANDARD_IA") + move("DEEP_ARCHIVE"),
			on + move("DEEP_ARCHIVE") + move("STANDARD_IA"), // OP-7
			"<Action><Delete/></Action><Condition><Age>30</Age></Condition>",
		},
		false: {
			"<Status>Disabled</Status>" + expire,
			on + expire + "<Filter><Prefix>logs/</Prefix></Filter>",
			on + expire + "<Filter><Tag><Key>a</Key><Value>b</Value></Tag></Filter>",
			on + "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>",
			on + "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>",
			on + "<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload>",
			on + move("GLACIER_IR"),
		},
	} {
		for _, rule := range rules {
			err := checkRules(t, http.StatusOK, "<LifecycleConfiguration><Rule>"+on+"</Rule><Rule>"+rule+"</Rule></LifecycleConfiguration>")
			if harmful && !errors.Is(err, ErrLifecycle) || !harmful && err != nil {
				t.Errorf("%s: %v", rule, err)
			}
		}
	}
}

func TestRulesThatCannotBeReadAreNotTakenForNone(t *testing.T) {
	check(t, checkRules(t, http.StatusNotFound, "<Error><Code>NoSuchLifecycleConfiguration</Code></Error>"))
	check(t, checkRules(t, http.StatusNotImplemented, "<Error><Code>NotImplemented</Code></Error>"))
	for status, reply := range map[int]string{http.StatusForbidden: "<Error><Code>AccessDenied</Code></Error>", http.StatusOK: "<html/>"} {
		if err := checkRules(t, status, reply); err == nil || errors.Is(err, ErrLifecycle) {
			t.Errorf("%s: %v", reply, err)
		}
	}
}
