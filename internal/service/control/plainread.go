package control

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"

	"lifeboat/internal/model/event"
)

const plainReadPath = "/plain-read"

// ServeCharts has the API's own handlers answer PlainRead and PlainList. A drill reads that way, since a token would be
// sent to every phone in the middle of the rebuild that it is timing.
func (e *Endpoint) ServeCharts(handler http.Handler) {
	e.routes.Handle("POST "+plainReadPath, handler)
	e.routes.Handle("POST "+plainReadPath+"/{list}", handler)
}

// PlainRead gives the events that the API shows, with their bodies, in a chart. It fails if the API refuses.
func (c *Client) PlainRead(ctx context.Context, entity event.Entity, partial bool) (map[event.ID]bool, error) {
	query := url.Values{"type": {entity.Type}, "key": {entity.Key}, "partial": {strconv.FormatBool(partial)}}
	response, err := c.send(ctx, plainReadPath+"?"+query.Encode(), nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var chart struct {
		Timeline []struct {
			ID      event.ID
			Missing bool
		}
	}
	err = json.NewDecoder(response.Body).Decode(&chart)
	shown := make(map[event.ID]bool, len(chart.Timeline))
	for _, line := range chart.Timeline {
		shown[line.ID] = !line.Missing
	}
	return shown, err
}

// PlainList decodes into answer what the API gives for "board", "blood" or "report". It fails if the API refuses.
func (c *Client) PlainList(ctx context.Context, list string, query url.Values, answer any) error {
	response, err := c.send(ctx, plainReadPath+"/"+list+"?"+query.Encode(), nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(answer)
}
