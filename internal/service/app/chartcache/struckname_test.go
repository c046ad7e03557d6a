package chartcache

import (
	"fmt"
	"testing"

	"lifeboat/internal/storage/store/memstore"
)

func TestACardWithNoChartDropsANameThatWasWithdrawnInAnyOrder(t *testing.T) {
	for kind, body := range map[string]string{"correction": `{"target":%q}`, "split": `{"into":"P-1","records":[%q]}`} {
		for _, first := range []bool{true, false} {
			st := memstore.New()
			c := open(st)
			registration, withdrawal := chartOf(away)[0], chartOf(away)[1]
			withdrawal.Kind = kind
			withdrawal.Entities = append(withdrawal.Entities, ours)
			withdrawal.Body = fmt.Appendf(nil, body, registration.ID)
			earlier, later := &registration, &withdrawal
			if first {
				earlier, later = later, earlier
			}
			c.note(c.card(away, 0), earlier)
			c.Save()
			c = open(st)
			c.note(c.card(away, 0), later)
			if name := c.Card(away).Name; name != "" {
				t.Errorf("its %s came first: %v; it is named %q", kind, first, name)
			}
		}
	}
}
