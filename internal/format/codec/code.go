package codec

import "strings"

// A codeBook has the random-looking strings so far: UUIDs, hashes, pieces of base64.
type codeBook struct {
	codes       [][]byte
	codeNumbers map[string]int // when encoding
}

// code codes a piece's code as how many codes ago it was new, or as 0 and then in full.
func (w *writer) code(p *piece, s *series) {
	ago := 0
	if !w.decoding {
		ago = len(w.codes) - numberOf(&w.codeNumbers, p.code)
	}
	ago = w.count(&s.ages, ago, len(w.codes))
	if ago > 0 {
		w.add(w.codes[len(w.codes)-ago])
		return
	}
	from := len(w.out)
	for i, n := 0, p.length(); i < n; i += 4 {
		w.characters(p, i, min(i+4, n))
	}
	w.codes = append(w.codes, w.keep(w.out[from:]))
}

// characters codes a few characters of a code as one number, the first of them lowest.
func (w *writer) characters(p *piece, from, to int) {
	v := uint32(0)
	total := uint32(1)
	for i := from; i < to; i++ {
		alphabet := p.alphabet(i)
		if !w.decoding {
			v += total * uint32(strings.IndexByte(alphabet, p.code[i]))
		}
		total *= uint32(len(alphabet))
	}
	v = w.uniform(v, total)
	for i := from; i < to; i++ {
		alphabet := p.alphabet(i)
		w.out = append(w.out, alphabet[v%uint32(len(alphabet))])
		v /= uint32(len(alphabet))
	}
}
