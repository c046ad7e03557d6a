package clinic

import (
	"cmp"
	"slices"
	"strings"
)

// Board gives the patients now in a ward, or in any ward if it is empty, most urgent first.
func Board(all []Summary, ward string) []Summary {
	board := []Summary{}
	for _, s := range all {
		if s.OnBoard() && (ward == "" || s.InWard(ward)) {
			board = append(board, s)
		}
	}
	slices.SortFunc(board, func(a, b Summary) int {
		return cmp.Or(cmp.Compare(b.Urgency(), a.Urgency()), strings.Compare(a.Key, b.Key))
	})
	return board
}

// OnBoard reports whether a board lists the patient under this key.
func (sum Summary) OnBoard() bool { return sum.MergedInto == "" && sum.InCare() }

// Rows gives the summaries of those who are in care. After six weeks nine patients in ten have left, and their drugs are not folded.
// The site may know more of the wards, the drugs and what is missing than the one that read the family. Its reader is not used.
func (f Family) Rows(s Site) (rows []Summary, err error) {
	s.Read, s.Abridged = f.site.Read, f.site.Abridged
	if f.family, err = f.under(s); err != nil {
		return nil, err
	}
	for _, p := range f.people() {
		if p.stays.Last().Discharge != nil && !s.inCare(p) {
			continue
		}
		sum, err := s.summarise(p.Survivor, p)
		if err != nil {
			return nil, err
		}
		if sum.InCare() {
			rows = append(rows, sum)
		}
	}
	return rows, nil
}
