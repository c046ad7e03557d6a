package audit

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/format/access"
)

func TestARoundedReadingIsFoundFromAnyTimeInItsMinute(t *testing.T) {
	reading := access.Entry{Time: 6022, Actor: access.Actor{Phone: 1}, Action: access.OpenedChart}.ToTheMinute()
	wrongPIN := access.Entry{Time: 6020, Actor: access.Actor{Phone: 1}, Action: access.FailedToSignIn, Serial: 1}
	for since, want := range map[int64]bool{6000: true, 6020: true, 6059: true, 6060: false} {
		if got := (Question{Since: time.Unix(since, 0)}).overlaps(reading.Time, latest(reading)); got != want {
			t.Errorf("since %d, it is found: %v", since, got)
		}
	}
	if got := newestOf(wrongPIN, reading); got[0] != reading {
		t.Errorf("it is listed before what may have come first: %v", got)
	}
}

func TestALogThatIsSavedInPartsSkipsNoEntry(t *testing.T) {
	reading := access.Entry{Time: 6000, Actor: access.Actor{Phone: 1}, Action: access.OpenedChart}
	all := []access.Entry{reading, {Time: 5990, Serial: 1}, {Time: 6020, Serial: 2}, {Time: 6040, Serial: 3}, {Time: 6070, Serial: 4}}
	for limit := 1; limit < len(all); limit++ {
		found := newest{limit: limit, entries: map[access.Entry]int{}}
		for _, e := range all {
			found.add(e)
		}
		part := found.trim()
		next := Question{Until: time.Unix(part[len(part)-1].Time, 0)}
		for _, e := range all {
			if !slices.Contains(part, e) && !next.overlaps(e.Time, latest(e)) {
				t.Errorf("with parts of %d, neither has %v", limit, e)
			}
		}
	}
}

func TestEntriesOfAnEarlierReleaseAreEachListedOnce(t *testing.T) {
	export := access.Entry{Time: 7, Action: access.Exported}
	wrongPIN := access.Entry{Time: 5, Actor: access.Actor{Phone: 1}, Action: access.FailedToSignIn}
	sentAgain := wrongPIN
	sentAgain.Serial = 4
	if got, want := newestOf(export, export, wrongPIN, wrongPIN, sentAgain), []access.Entry{export, export, sentAgain}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func newestOf(entries ...access.Entry) []access.Entry {
	found := newest{limit: 10, entries: map[access.Entry]int{}}
	for _, e := range entries {
		found.add(e)
	}
	return found.trim()
}
