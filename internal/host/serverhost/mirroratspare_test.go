package serverhost

import "testing"

func TestABlankMirrorThatIsGivenASparesAddressFindsTheLeader(t *testing.T) {
	t.Parallel()
	first, k := newSite(t)
	awaitStamp(t, first.enrol().Host)
	second := run(t, Config{Dir: t.TempDir(), Kit: k, Peers: []string{first.URL()}})
	eventually(t, "one of the two follows the other", func() bool { return first.Role().Spare != second.Role().Spare })
	spare := second
	if first.Role().Spare {
		spare = first
	}
	mirror := run(t, Config{Dir: t.TempDir(), Kit: k, Peers: []string{spare.URL()}, Mirror: true})
	eventually(t, "the mirror has the write", func() bool {
		held := mirror.Role().Copy
		return held != nil && held.Entries > 0
	})
}
