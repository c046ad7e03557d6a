package charts

import "lifeboat/internal/model/event"

// captioned takes the images out of some of a chart's entries, in place, unless the chart is itself a picture. Other programs
// write pictures straight on a patient's chart. The app shows only their short fields, and every record would wait behind them.
func captioned(chart event.Entity, entries []event.Entry) []event.Entry {
	if chart.Type != event.PictureType {
		for i := range entries {
			entries[i].Event = entries[i].Captioned()
		}
	}
	return entries
}
