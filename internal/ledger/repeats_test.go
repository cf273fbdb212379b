package ledger

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

func TestARecordKeepsRecentKeysAndStaysSmall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Sandbox{}
		for i := range 2 * mostEarlierKeys {
			s.NoteResume(strconv.Itoa(i))
		}
		if len(s.earlierKeys) != mostEarlierKeys || !s.ResumedBy(strconv.Itoa(mostEarlierKeys)) || s.PausedBy(strconv.Itoa(mostEarlierKeys)) {
			t.Errorf("it has %d keys, or not the right ones", len(s.earlierKeys))
		}
		last := s.ResumeKey
		time.Sleep(KeyMemory + time.Second)
		s.NoteResume("undone")
		s.ResumeKey = ""
		if len(s.earlierKeys) != leastEarlierKeys || !s.ResumedBy(last) || s.ResumedBy("undone") {
			t.Errorf("later it has %d keys, or not the right ones", len(s.earlierKeys))
		}
	})
}
