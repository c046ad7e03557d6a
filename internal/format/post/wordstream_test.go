package post_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/format/post"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// There are more phones than a link remembers, and some words are empty or too long.
func TestEveryWordIsRestoredAsItWas(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 0))
	some := func() []byte {
		fresh := make([]byte, dice.IntN(1<<dice.IntN(13)))
		for i := range fresh {
			fresh[i] = byte(dice.IntN(2))
		}
		return fresh
	}
	var sender, receiver post.WordStream
	words := map[event.PhoneID][]byte{}
	for n := range 10_000 {
		phone := event.PhoneID(dice.IntN(700))
		last := words[phone]
		words[phone] = slices.Concat(some(), last[:dice.IntN(len(last)+1)], some())
		got, err := receiver.Restore(phone, sender.Shorten(phone, words[phone]))
		if err != nil || !bytes.Equal(got, words[phone]) {
			t.Fatalf("word %d has changed: %v", n, err)
		}
	}
}

func TestAWordThatRepeatsWhatWasNeverSentIsRefused(t *testing.T) {
	var sender, receiver post.WordStream
	if _, err := receiver.Restore(1, sender.Shorten(1, make([]byte, 100))); err != nil {
		t.Fatal(err)
	}
	repeating := func(from, to int) []byte { return pack.Encode([]any{[]byte{1}, from, to, []byte{1}}) }
	for _, sent := range [][]byte{{0xff}, repeating(0, 101), repeating(9, 8), repeating(-1, 8)} {
		if _, err := receiver.Restore(1, sent); err == nil {
			t.Errorf("%x is taken", sent)
		}
	}
	if word, err := receiver.Restore(1, repeating(0, 100)); len(word) != 102 {
		t.Errorf("a sound one gives %d bytes: %v", len(word), err)
	}
}
