package chartcache

import (
	"fmt"
	"testing"

	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/storage/store/memstore"
)

func TestACardWithNoChartDropsANameWhoseCorrectionCameFirst(t *testing.T) {
	c := open(memstore.New())
	registration, correction := chartOf(away)[0], chartOf(away)[1]
	correction.Kind = "correction"
	correction.Body = fmt.Appendf(nil, `{"target":%q}`, registration.ID)
	c.note(c.card(away, 0), &correction)
	c.note(c.card(away, 0), &registration)
	knownbug.Expect(t, "K23", c.Card(away).Name == "", "it is named %q", c.Card(away).Name)
}
