package mesh

import (
	"testing"
	"time"

	"lifeboat/internal/harness/knownbug"
)

// promised is how soon a colleague's record should be shown. A write should be copied as soon.
const promised = 2 * time.Second

func TestACrowdKeepsUpOnASoundChannel(t *testing.T) {
	t.Parallel()
	c := newCrowd(1, 180)
	c.play(15 * time.Second)
	if copied, seen := c.longestWait(c.local, 3*time.Second), c.longestWait(c.unseen, 3*time.Second); max(copied, seen) > promised {
		t.Errorf("a write took %v to be copied, and one %v to be seen", copied, seen)
	}
}

func TestCopyingRecoversWhenTheOnlyHubTurnsSlow(t *testing.T) {
	t.Parallel()
	c := newCrowd(1, 180)
	c.phones[0].slow = true
	if waited := c.longestWait(c.local, 15*time.Second); waited < slowSpell {
		t.Fatalf("the hub did not jam the channel: writes waited only %v", waited)
	}
	// The hub's own holders hear of its stepping down much later than the rest, so this goes by the whole site's backlog.
	for ; len(c.local) > len(c.phones); c.play(time.Second) {
		if c.now > 90*time.Second {
			t.Fatalf("after %v, %d writes are not copied", c.now, len(c.local))
		}
	}
}

// The ordinary load leaves about half the channel free, so catching up need take little longer than the spell did.
func TestACrowdCatchesUpSoonAfterASpellWithNoWifi(t *testing.T) {
	t.Parallel()
	c := newCrowd(1, 180)
	c.play(15 * time.Second)
	c.down = true
	c.play(5 * time.Second)
	c.down = false
	c.play(8 * time.Second)
	seen := c.longestWait(c.unseen, time.Second)
	knownbug.Expect(t, "R8", seen <= promised, "8 s after the Wi-Fi came back, a record has not been shown for %v", seen)
}

// A very large site is divided into groups of about this size, each with its own hub.
func TestAHubOfAVeryLargeSiteShowsRecordsInTime(t *testing.T) {
	t.Parallel()
	c := newCrowd(1, groupSize/wardSize*wardSize)
	c.play(25 * time.Second)
	seen := c.longestWait(c.unseen, time.Second)
	knownbug.Expect(t, "R19", seen <= promised, "a record has not been shown for %v", seen)
}
