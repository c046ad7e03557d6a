package history

import (
	"context"
	"fmt"
	"time"

	"lifeboat/internal/harness/drill/handset"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/harness/drill/workload"
)

// chartsPatience is how long the server may take to make its first list, and to give each ward its charts.
const chartsPatience = 30 * time.Minute

// fetchCharts leaves in the site what an app of each ward has at the end of the history. That is minutes of work for a
// server of two cores, and this one has them all.
func (p *past) fetchCharts(ctx context.Context) error {
	p.Say("history: each ward's charts")
	scouts := handset.Scouting{}
	for n, h := range p.phones {
		if h != nil && p.Scenario.Presence(n, p.Until) == scenario.Awake {
			scouts.Offer(workload.WardName(p.Scenario.Ward(n)), h)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, chartsPatience)
	defer cancel()
	if err := scouts.Fetch(ctx, p.site.Charts); err != nil {
		return fmt.Errorf("fetching the wards' charts: %w", err)
	}
	return nil
}
