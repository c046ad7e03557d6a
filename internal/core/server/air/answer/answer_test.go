package answer

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/format/wire"
)

func message(text string) ([]byte, Key) {
	data := wire.Encode(&wire.Refusal{Reason: strings.Repeat(text, 1000)})
	return data, Key{Sum: wire.SumOf(data), Size: len(data)}
}

func TestRangesFromAnySendersInAnyOrderMakeTheMessage(t *testing.T) {
	data, key := message("page ")
	for seed := range uint64(50) {
		var set Set
		a, dice, flying := set.Open(key), rand.New(rand.NewPCG(seed, 1)), []Range{}
		for fetched := 0; !a.Complete(); {
			if r, ok := a.Next(1 + dice.IntN(700)); ok && dice.IntN(2) == 0 {
				a.Expect(r)
				flying = append(flying, r)
			} else if len(flying) > 0 {
				i := dice.IntN(len(flying))
				r := flying[i]
				flying = append(flying[:i], flying[i+1:]...)
				if a.Unexpect(r); dice.IntN(4) > 0 { // or its link was cut
					a.Add(dice.IntN(3), r.From, data[r.From:r.To])
					fetched += r.Len()
				}
			}
			if fetched > len(data) {
				t.Fatalf("seed %d: some bytes came twice", seed)
			}
		}
		if m, err := a.Message(); err != nil || !bytes.Equal(wire.Encode(m), data) {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestAWrongByteSpoilsOneTryAndNamesItsSenders(t *testing.T) {
	data, key := message("page ")
	var set Set
	a := set.Open(key)
	a.Add("liar", 0, make([]byte, 10))
	a.Add("honest", 10, data[10:])
	if _, err := a.Message(); !errors.Is(err, ErrSpoiled) || len(a.Senders()) != 2 {
		t.Errorf("%v, from %v", err, a.Senders())
	}
	if set.Open(key).Unasked() != len(data) {
		t.Error("the next try starts from the spoiled bytes")
	}
}

func TestTheStartsOfTheLatest64CutAnswersAreKeptForAWhile(t *testing.T) {
	var set Set
	cut := func(n int) (kept bool) {
		data, key := message(strings.Repeat("x", n+1))
		a := set.Open(key)
		kept = a.Unasked() < len(data)
		a.Add(nil, 0, data[:100])
		set.Close(0, a)
		return kept
	}
	for n := range mostIdle + 1 {
		cut(n)
	}
	if !cut(mostIdle) || !cut(1) || cut(0) {
		t.Error("the wrong ones are kept")
	}
	if set.Tidy(keepIdleFor + time.Second); cut(mostIdle) {
		t.Error("an old one is kept")
	}
}
