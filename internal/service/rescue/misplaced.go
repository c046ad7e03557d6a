package rescue

import "iter"

// withoutMisplaced yields the lines that are in their site's order, and sets the others aside to be fitted in afterwards.
// Only an export of 0.6.0 has any: it lists a record that was imported over a lost page later than it belongs.
func withoutMisplaced(all iter.Seq2[Line, error], aside *[]Line) iter.Seq2[Line, error] {
	return func(yield func(Line, error) bool) {
		settled := 0 // how many were set aside before the last line that was not
		for line, err := range all {
			if line.misplaced {
				*aside = append(*aside, line)
				continue
			}
			// Those that come just before an older stamp of their own phone's were stamped late, and are listed rightly.
			from := len(*aside)
			for from > settled && (*aside)[from-1].ID.Phone == line.ID.Phone && line.Position.Before((*aside)[from-1].place.Position) {
				from--
			}
			for _, late := range (*aside)[from:] {
				if !yield(late, nil) {
					return
				}
			}
			*aside, settled = (*aside)[:from], from
			if !yield(line, err) {
				return
			}
		}
	}
}
