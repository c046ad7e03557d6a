package fleet

import (
	"cmp"
	"fmt"
	"slices"
)

const stragglersOfCrew = 3

// A Straggler is a phone that ended with writes in its outbox, and what might explain that.
type Straggler struct {
	Site    string `json:"site"`
	Phone   int    `json:"phone"`
	Machine int    `json:"machine"`
	Local   int    `json:"local"`   // writes with no receipt
	Stamped int    `json:"stamped"` // and with one, but not safe
	Online  bool   `json:"online"`
	Syncing bool   `json:"syncing"`
	Trouble string `json:"trouble,omitempty"` // why it has no server
}

// worstFirst keeps those with the most writes that have no receipt, and then the most that are not safe.
func worstFirst(all []Straggler, most int) []Straggler {
	slices.SortFunc(all, func(a, b Straggler) int {
		return cmp.Or(b.Local-a.Local, b.Stamped-a.Stamped, cmp.Compare(a.Site, b.Site), a.Phone-b.Phone)
	})
	return all[:min(len(all), most)]
}

func (c *crew) stragglers() (all []Straggler) {
	for n, h := range c.phones {
		status, _ := h.Status()
		if status.Local+status.Stamped == 0 {
			continue
		}
		s := Straggler{
			Site: c.site.Name, Phone: n, Machine: c.Machine,
			Local: status.Local, Stamped: status.Stamped, Online: status.Online, Syncing: status.Syncing,
		}
		if err := h.Trouble(); err != nil {
			s.Trouble = fmt.Sprintf("%.200s", err)
		}
		all = append(all, s)
	}
	return all
}
