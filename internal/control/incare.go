package control

import (
	"runtime"

	"golang.org/x/sync/errgroup"

	"lifeboat/internal/clinic"
	"lifeboat/internal/server"
)

// MarkInCare says of each chart whether its patient is in care, going by the records that are here.
func MarkInCare(snapshot *server.Snapshot, charts []server.EntityGaps) error {
	if len(charts) == 0 {
		return nil
	}
	var index clinic.Index
	for _, entity := range snapshot.Named() {
		index.Add(entity)
	}
	site := clinic.Site{Kin: index.Kin, Ward: snapshot.Ward}
	read := snapshot.Charts()
	var readers errgroup.Group
	readers.SetLimit(min(runtime.GOMAXPROCS(0), mostChartReaders))
	for i := range charts {
		if chart := &charts[i]; clinic.TypeOf(chart.Entity) == clinic.PatientType {
			readers.Go(func() (err error) {
				site, _ := site.Within(read, clinic.Whereabouts)
				chart.InCare, _, err = site.AnyInCare(chart.Key)
				return err
			})
		}
	}
	return readers.Wait()
}

// mostChartReaders leaves a large machine's other cores to the rebuild.
const mostChartReaders = 4
