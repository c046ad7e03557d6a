package e2e

import "testing"

func TestARescueHasWhatThePhonesCarriedForALostOne(t *testing.T) {
	t.Parallel()
	site, first, phones := team(t, "amal", "bea", "chen", "dara")
	first.destroy()
	writeCopied(20, phones...)
	site.destroyPhone(phones[0])
	args := []string{"phone", "export"}
	for _, p := range phones[1:] {
		p.kill()
		args = append(args, site.path(p.name))
	}
	hasEachOnce(t, run(t, args...), phones...)
}
