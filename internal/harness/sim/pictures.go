package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
)

func init() {
	phoneSteps["take_pictures"] = (*device).takePictures
	siteSteps["pictures_settle"] = (*World).picturesSettle
}

func (d *device) takePictures(l line) {
	for range l.number("n", 1) {
		d.write(d.world.composePicture(l.number("bytes", 5000)))
	}
}

func (w *World) composePicture(bytes int) event.Write {
	content := w.composePadded(bytes)
	content.Kind = check.PictureKind
	return content
}

// DrawWithPictures is a seed's story, with some of its writes made pictures.
func DrawWithPictures(seed uint64) string {
	return strings.Replace(Draw(seed), "site seed=", fmt.Sprintf("site pictures=%d seed=", 3+seed%9), 1)
}

// picturesSettle demands that, within a few syncs, every safe picture would outlive two thirds of the phones.
func (w *World) picturesSettle(line) {
	w.record.Fail(w.waitFor(4*w.syncPeriod+10*time.Second, func() error {
		var disks []*check.Disk
		for _, d := range w.living() {
			disks = append(disks, d.disk.truth)
		}
		return w.record.PicturesOutliveRaid(disks)
	}))
}

// checkPictures holds a server to the pictures' own standing. It counts each named one that it lacks, and says so among its
// exceptions. They are no part of its count of missing records, by which its state goes.
func (l *leader) checkPictures(snapshot *server.Snapshot, standing server.Standing) error {
	lacked := snapshot.Lacks(snapshot.Extent())
	var holes []event.Span
	if err := snapshot.Holes(func(e *event.Entry) {
		if e.Kind == check.PictureKind && lacked.Has(e.Position) {
			holes = append(holes, e.Position.Span())
		}
	}); err != nil {
		return unlessStale(err)
	}
	missing := event.SpansOf(holes...).Len()
	said := slices.ContainsFunc(standing.Except, func(line string) bool { return strings.Contains(line, "pictures") })
	switch {
	case standing.Pictures.Missing-standing.Pictures.Unsent != missing || missing > 0 && !said:
		return fmt.Errorf("%w: %s lacks %d pictures, and says %+v, except %q", check.ErrHidden, l.machine.name, missing, standing.Pictures, standing.Except)
	case standing.State == server.Gaps && standing.Missing == 0:
		return fmt.Errorf("%w: %s says gaps, and lacks only pictures", check.ErrWaited, l.machine.name)
	}
	return nil
}

// withHoles is a history with the pictures that its server lists as missing, which a claim to the records need not have whole.
func withHoles(snapshot *server.Snapshot, history []event.Entry) ([]event.Entry, error) {
	history = slices.Clip(history)
	err := snapshot.Holes(func(e *event.Entry) {
		if e.Kind == check.PictureKind {
			history = append(history, *e)
		}
	})
	return history, err
}

// known is the positions whose entries a server can name.
func known(snapshot *server.Snapshot) (set event.Spans) {
	for _, page := range snapshot.Pages() {
		set = set.Union(page.Known)
	}
	return set
}

// hasGaps reports whether an operator who wants to close has anything to write off.
func hasGaps(status server.Status) bool {
	return status.State == server.Gaps || status.State != server.Rebuilding && status.Pictures.Awaited() > 0
}
