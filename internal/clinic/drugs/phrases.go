package drugs

import (
	"slices"
)

// This file has the names whose words mean something else together than apart.

var (
	tylenol, codeine, venom = spellingKey("Tylenol"), spellingKey("codeine"), spellingKey("venom")
	insects                 = spellings("bee bees wasp wasps hornet ant insect")
	countedThings           = spellings("x time times day days week weeks month months year years")
)

// meantWords gives the identifying words of a name. Tylenol 2, 3 and 4 have codeine, and an insect's venom is no part of antivenom.
func meantWords(written string) []string {
	meant := identifyingWords(written)
	if !slices.Contains(meant, tylenol) && !slices.Contains(meant, venom) {
		return meant
	}
	all := slices.DeleteFunc(spellings(written), func(word string) bool { return word == "no" })
	otherVenom := false
	for i, word := range all {
		otherVenom = otherVenom || word == venom && (i == 0 || !slices.Contains(insects, all[i-1]))
		counts := i+2 < len(all) && (isUnit(all[i+2]) || slices.Contains(countedThings, all[i+2]))
		if word == tylenol && i+1 < len(all) && slices.Contains([]string{"2", "3", "4"}, all[i+1]) && !counts {
			meant = append(meant, codeine)
		}
	}
	return slices.DeleteFunc(meant, func(word string) bool { return word == venom && !otherVenom })
}
