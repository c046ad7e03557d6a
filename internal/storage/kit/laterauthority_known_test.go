package kit

import (
	"crypto/rand"
	"testing"

	"lifeboat/internal/harness/knownbug"
)

func TestTheAuthorityOfAThirdKitOfRelease070RefusesTheSecondsServers(t *testing.T) {
	kits := laterKits(2)
	kits[2].Heritage.RenewsTLS = false
	stolen, third := must(kits[1].NewIdentity(rand.Reader)), must(kits[2].NewIdentity(rand.Reader))
	knownbug.Expect(t, "N1121", refusalsUntilTrusted(third.AuthorityPEM(), stolen) == -1, "a client with only its certificate trusts them")
}
