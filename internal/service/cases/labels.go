package cases

import (
	"context"
	"errors"
	"strings"
	"time"

	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/stamping/sequencer"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// A bag that was received under its number alone cannot find a use of that number with an unusual code: nothing lists the charts
// that begin with a number. The summaries of blood do, so the leader notes each such use on its bag, however the two came.

// codedPrefix is followed by the number, a zero byte and the label, for each such label that was used and never received.
const codedPrefix = "coded/"

func codedUnder(number string) string { return codedPrefix + record.KeyOf(number) + "\x00" }

func (rows items) addCoded(u *blood.Unit) {
	used := u.Fate == blood.FateTransfused || u.Fate == blood.FateDiscarded
	if number, found := blood.BareNumber(u.Key); found && used && u.Unreceived {
		rows[codedUnder(number)+u.Key] = pack.Encode(u.Key)
	}
}

// MatchLabels writes each note that a bag in stock lacks. It writes nothing on a server that does not lead, or in a rebuild,
// which may yet bring the note back.
func (x *Index) MatchLabels(ctx context.Context) error {
	notes := map[string]event.Write{}
	err := x.all.read(ctx, patience{until: time.Now().Add(time.Second), willDo: true}, func(r *reading) error {
		coded := map[string][]string{}
		err := scan(r.stored, codedPrefix, func(rest string, label *string) error {
			under := codedPrefix + strings.TrimSuffix(rest, *label)
			coded[under] = append(coded[under], *label)
			return nil
		})
		if err != nil || len(coded) == 0 {
			return err
		}
		return r.stored.Scan(stockPrefix, func(key string, _ []byte) error {
			bag := event.Entity{Type: record.UnitType, Key: key[len(stockPrefix):]}
			for _, label := range coded[codedUnder(bag.Key)] {
				key, note := blood.LabelNote(bag, label)
				notes[key] = note
			}
			return nil
		})
	})
	if err != nil || len(notes) == 0 {
		return err
	}
	var refusal error
	err = x.backend.Do(ctx, func(s *server.Server) {
		if s.Snapshot().Standing().State == server.Rebuilding {
			return
		}
		for key, note := range notes {
			if state, _, _ := s.WriteState(sequencer.KeyedEvent(key, note).ID); state == "" && refusal == nil {
				_, refusal = s.Submit(key, note)
			}
		}
	})
	if errors.Is(refusal, server.ErrNotStamping) {
		return err
	}
	return errors.Join(err, refusal)
}
