package logbook

import (
	"slices"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// A Wreck is a disk that was destroyed or harmed, with what it had any part of.
type Wreck struct {
	Phone   int // -1 for a server
	T       float64
	Text    event.Spans // the positions of which it had the body, a slice's page or a symbol
	Large   event.Spans // the same, for the bodies that pages leave out
	Outbox  []event.ID
	Carried stretch.Ranges
}

// Wrecked notes one.
func (b *Book) Wrecked(w Wreck) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.wrecks = append(b.wrecks, w)
}

// had reports whether the disk had any part of a write.
func (k *Wreck) had(author int, id event.ID, w *Write) bool {
	positions := k.Text
	if w.Large {
		positions = k.Large
	}
	return positions.Has(w.Position) || k.Carried.Has(id) || k.Phone == author && slices.Contains(k.Outbox, id)
}

// A Toll sums up some writes that were lost for good. Ages are in seconds, as of when the last copy was destroyed.
type Toll struct {
	Count  int
	Oldest float64
	// LongestProtected is the longest that one of them had been called copied or safe.
	LongestProtected float64
}

// Losses is what a run lost for good.
type Losses struct {
	Text, Pictures  Toll
	PicturesWritten int // and told local
}

// Losses sums up the writes that were lost for good, given by line in order. One that was on no wreck, as when it was
// pruned, is taken to have lasted until end.
func (b *Book) Losses(lines []int32, end float64) (losses Losses) {
	b.Each(func(boot *Boot) {
		for i := range boot.Writes {
			w := &boot.Writes[i]
			toll := &losses.Text
			if w.Picture && w.Local != Never {
				toll = &losses.Pictures
				losses.PicturesWritten++
			}
			if _, lost := slices.BinarySearch(lines, w.Line); !lost {
				continue
			}
			gone := b.lastWreck(boot, i, end)
			toll.Count++
			toll.Oldest = max(toll.Oldest, gone-w.Due)
			toll.LongestProtected = max(toll.LongestProtected, gone-min(w.Copied, w.Safe))
		}
	})
	return losses
}

// PictureLines is the input lines that are pictures.
func (b *Book) PictureLines() (lines []int32) {
	b.Each(func(boot *Boot) {
		for i := range boot.Writes {
			if w := &boot.Writes[i]; w.Picture {
				lines = append(lines, w.Line)
			}
		}
	})
	return lines
}

// lastWreck is when the last disk that had one of a boot's writes was destroyed.
func (b *Book) lastWreck(boot *Boot, i int, otherwise float64) float64 {
	for _, wreck := range slices.Backward(b.wrecks) {
		if wreck.had(boot.Phone, boot.ID(i), &boot.Writes[i]) {
			return wreck.T
		}
	}
	return min(boot.Ended, otherwise)
}
