package patientlist

import (
	"fmt"
	"slices"
	"strings"

	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/words"
)

// sexWords counts the cells of a list's column for sex, by what they say. In Spanish, M is masculino beside F, but
// mujer beside H (hombre) or V (varón), and H is hembra beside V alone.
type sexWords map[string]int

func countSexes(cells []string) sexWords {
	counts := sexWords{}
	for _, cell := range cells {
		counts[sexWord(cell)]++
	}
	return counts
}

func sexWord(cell string) string { return strings.Trim(words.Fold(cell), " .") }

// feminine is how many cells write a woman in a way that leaves M for a man.
func (s sexWords) feminine() (n int) {
	for word, count := range s {
		if word != "mujer" && identity.SexOf(word) == identity.Female {
			n += count
		}
	}
	return n
}

// inSpanish gives the sex that other cells prove a letter to stand for, if they do and none gainsays it.
func (s sexWords) inSpanish(letter string) string {
	forMan := s.feminine()
	forWoman := s["h"] + s["v"]
	if letter == "h" {
		forMan += s["m"] + s["mujer"]
		forWoman = s["v"]
	}
	switch {
	case forWoman == 0 && proves(forMan, s[letter]):
		return identity.Male
	case forMan == 0 && proves(forWoman, s[letter]):
		return identity.Female
	}
	return ""
}

// read gives the sex in a cell under a heading.
func (s sexWords) read(heading, cell string) (string, error) {
	word := sexWord(cell)
	heading = words.Fold(heading)
	spanish := strings.Contains(heading, "sexo")
	// Under an English heading, only the cells can show that a list was filled in in Spanish.
	mayBeSpanish := !strings.Contains(heading, "sexe") && s.feminine() == 0 && s["h"]+s["v"]+s["hombre"] > 0
	switch known := identity.SexOf(cell); {
	case spanish && (word == "m" || word == "h") && s.inSpanish(word) != "":
		return s.inSpanish(word), nil
	case spanish && word == "v":
		return identity.Male, nil
	case spanish && word == "m":
		return "", fmt.Errorf("%q could be masculino or mujer; write the word in full", cell)
	case word == "h" && (spanish || s["v"] > 0):
		return "", fmt.Errorf("%q could be hombre or hembra; write the word in full", cell)
	case word == "m" && mayBeSpanish:
		return "", fmt.Errorf("%q could be male or mujer, since other rows have H, V or hombre; write those as M, or each word in full", cell)
	case known != "":
		return known, nil
	case slices.Contains([]string{"x", "other", "intersex"}, words.Fold(cell)):
		return cell, nil
	}
	return "", fmt.Errorf("%q is not female, male or other", cell)
}
