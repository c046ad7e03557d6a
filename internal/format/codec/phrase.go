package codec

import "strings"

// Sorting tokens makes little of a sentence that comes only two or three times. So an encoder lists the sentences
// that repeat as phrases: each is a text of its own the first time, and one symbol afterwards.

const phraseClass class = 1

const minPhrase = 24 // bytes

type phraseBook struct {
	phrases    lexicon[string, []byte]
	sentences  map[string]int // when encoding: how often each comes
	phraseRows []int32        // when encoding: apart from the rows of the text that they interrupt
}

func (w *writer) phrase(text string) {
	if s, isNew := w.phrases.code(w.model, text); isNew {
		w.phrases.values[s] = w.keep(w.text(text, phraseClass))
	} else {
		w.add(w.phrases.values[s])
	}
}

// countSentences is given every text before any is coded.
func (b *phraseBook) countSentences(text string) {
	for len(text) >= minPhrase {
		sentence := firstSentence(text)
		text = strings.TrimPrefix(text[len(sentence):], " ")
		if len(sentence) >= minPhrase {
			if b.sentences == nil {
				b.sentences = map[string]int{}
			}
			b.sentences[sentence]++
		}
	}
}

func firstSentence(text string) string {
	if i := strings.Index(text, ". "); i >= 0 {
		return text[:i+1]
	}
	return text
}

// scanPhrase cuts a phrase from s if one starts there, and returns how long that is.
func (w *writer) scanPhrase(s string, first bool, c class) (p piece, n int) {
	if c == phraseClass || !first && (s[0] != ' ' || w.out[len(w.out)-1] != '.') {
		return p, 0
	}
	lead := int(one(s[0] == ' '))
	sentence := firstSentence(s[lead:])
	if w.sentences[sentence] < 2 {
		return p, 0
	}
	return piece{token: token{form: phrase, text: s[:lead]}, code: sentence}, lead + len(sentence)
}
