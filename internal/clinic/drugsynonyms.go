package clinic

import (
	_ "embed" // for the table
	"slices"
	"strings"
	"sync"
)

//go:embed drug_names.txt
var drugNames string

// generics gives the key of a drug's own name, by the key of each other name that it has.
var generics = sync.OnceValue(func() map[string]string {
	generics := map[string]string{}
	for line := range strings.Lines(drugNames) {
		if generic, others, ok := strings.Cut(line, ":"); ok && line[0] != '#' {
			for other := range strings.SplitSeq(others, ",") {
				generics[spellingKey(other)] = spellingKey(generic)
			}
		}
	}
	return generics
})

// withGenerics adds to a name's words those of the drug that any of them is another name for. Panadol Extra is not
// paracetamol, but it has some, so this serves for warnings and searches only.
func withGenerics(words []string) []string {
	all := slices.Clip(words)
	for _, word := range words {
		all = append(all, strings.Fields(generics()[word])...)
	}
	return all
}
