package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/api/bound"
	"lifeboat/internal/service/export"
)

const (
	exportPath     = "/export"
	standingHeader = "Lifeboat-Standing"
)

// ExportOptions say what to export.
type ExportOptions struct {
	Reason string // if it is set, restricted notes are opened
	// Partial allows an export while the site is rebuilding or has gaps.
	Partial bool
	Format  string // as for export.ParseFormat
}

// Export writes the history to w, and returns its standing as a sentence. After an error, w may have part of it.
func (c *Client) Export(ctx context.Context, w io.Writer, options ExportOptions) (standing string, err error) {
	response, err := c.post(ctx, exportPath, options)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if _, err := io.CopyBuffer(w, response.Body, make([]byte, 256<<10)); err != nil {
		return "", fmt.Errorf("the export was cut short: %w", err)
	}
	if failure := response.Trailer.Get(errorTrailer); failure != "" {
		return "", fmt.Errorf("the export was cut short: %s; run it again", failure)
	}
	return url.PathUnescape(response.Header.Get(standingHeader))
}

func (h handlers) export(w http.ResponseWriter, r *http.Request) {
	format, snapshot, err := h.prepareExport(r)
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	release, err := RoomForExport(r.Context())
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	defer release()
	w.Header().Set("Trailer", errorTrailer)
	if err := SendExport(w, format, snapshot); err != nil {
		w.Header().Set(errorTrailer, err.Error())
	}
}

// exports last as long as their readers like, so they may not take all of bound.Bulk.
var exports = bound.NewLane("exports", 3)

// RoomForExport claims the memory that one export needs, or fails if the server is busy.
func RoomForExport(ctx context.Context) (release func(), err error) {
	const exportBytes = 96 << 20
	turn, memory := exports.Claim(), bound.Bulk.Claim()
	release = func() {
		memory.Release()
		turn.Release()
	}
	if err = turn.Raise(ctx, 1); err == nil {
		err = memory.Raise(ctx, exportBytes)
	}
	if err != nil {
		release()
	}
	return release, err
}

// AwaitLastCheck waits until a rebuilt server has decoded and checked its old pages, if that is all that it has left to do. An
// export needs them all decoded in any case, and can then be called complete.
func AwaitLastCheck(ctx context.Context, backend Backend) error {
	const lookEvery = 100 * time.Millisecond
	for {
		if checking, err := query(ctx, backend, (*server.Server).InLastCheck); err != nil || !checking {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(lookEvery):
		}
	}
}

// SendExport answers a request with a snapshot's history, and with its standing in a header.
func SendExport(w http.ResponseWriter, format export.Format, snapshot *server.Snapshot) error {
	standing := snapshot.Standing()
	w.Header().Set(standingHeader, inHeader(Describe(standing)))
	w.WriteHeader(http.StatusOK)
	own, former := snapshot.Gaps()
	gaps := export.GapsOf(own, former, snapshot.Omitted)
	if extent := snapshot.Extent(); snapshot.Omitted.Unnamed && len(extent) > 0 {
		gaps.Unnamed = []event.Position{export.RestAfter(extent[len(extent)-1].Term)}
		gaps.DamagedBy = time.Now().UnixMilli()
	}
	return format.Write(w, snapshot, export.Standing{
		Gaps:  gaps,
		State: string(standing.State), Complete: standing.State == server.Whole && len(standing.Except) == 0,
		Detail: Describe(standing), Fingerprint: snapshot.Fingerprint().String(), At: snapshot.Taken.UnixMilli(),
	})
}

// inHeader percent-encodes a sentence, and cuts it to what a proxy will pass on: nginx allows 4 KiB for all the headers.
func inHeader(sentence string) string {
	const mostBytes = 2000
	var encoded strings.Builder
	for _, r := range sentence {
		if encoded.Len() >= mostBytes {
			return encoded.String() + url.PathEscape("… and more, which the status lists")
		}
		encoded.WriteString(url.PathEscape(string(r)))
	}
	return encoded.String()
}

func (h handlers) prepareExport(r *http.Request) (export.Format, *server.Snapshot, error) {
	var options ExportOptions
	errRequest := json.NewDecoder(r.Body).Decode(&options)
	format, errFormat := export.ParseFormat(options.Format)
	if err := errors.Join(errRequest, errFormat); err != nil {
		return format, nil, err
	}
	format.Scratch = h.dir
	if err := AwaitLastCheck(r.Context(), h.backend); err != nil {
		return format, nil, err
	}
	snapshot, err := query(r.Context(), h.backend, (*server.Server).ExportSnapshot)
	if err != nil {
		return format, nil, err
	}
	if st := snapshot.Standing(); !options.Partial && st.Unsettled() {
		return format, nil, fmt.Errorf("the history is not complete (%s); add --partial to export what there is", Describe(st))
	}
	format, err = LogExport(format, options.Reason, h.onServer(r.Context()))
	return format, snapshot, err
}
