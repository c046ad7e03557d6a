package api

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/restricted"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/archive"
	"lifeboat/internal/service/control"
)

// A checkedArchive is the last that was read back and found to have everything. Only it can close the mission.
// It is kept in memory, so a server that has restarted must be shown the archive again.
type checkedArchive struct {
	At      time.Time `json:"at"`
	Entries int       `json:"entries"`
	// Checkpoint is the text that an outsider checks the archive against, if the server could sign one.
	Checkpoint string `json:"checkpoint,omitempty"`

	positions event.Spans
	keyring   restricted.Keyring
}

// closing says how far the mission is from its close.
func (a *api) closing(w http.ResponseWriter, r *http.Request) error {
	var out struct {
		Checked *checkedArchive `json:"checked,omitempty"`
		// Unarchived is how many entries are in neither that archive nor one that closed the mission.
		Unarchived int `json:"unarchived"`
		// UnsavedPieces is how many shares of missing records keep their phones waiting for a file to be read back.
		UnsavedPieces int `json:"unsaved_pieces"`
	}
	out.Checked = a.checked.Load()
	err := a.do(r.Context(), func(s *server.Server) {
		archived := s.Roster().Archived()
		if out.Checked != nil {
			archived = archived.Union(out.Checked.positions)
		}
		out.Unarchived, out.UnsavedPieces = s.Unarchived(archived), len(s.UnsavedScraps())
	})
	if err != nil {
		return err
	}
	return reply.JSON(w, http.StatusOK, out)
}

// checkArchive reads back an archive, which is the request's body. It keeps none of it.
func (a *api) checkArchive(w http.ResponseWriter, r *http.Request) error {
	body := newUpload(w, r)
	checked, err := a.readBack(r, body)
	if err != nil {
		return body.refuse(err)
	}
	a.checked.Store(checked)
	return reply.JSON(w, http.StatusOK, checked)
}

func (a *api) readBack(r *http.Request, body io.Reader) (*checkedArchive, error) {
	a.checked.Store(nil)
	// It is signed first, so that it covers nothing that the snapshot lacks.
	signed, errSigned := control.CheckpointOf(r.Context(), a.host)
	if errSigned != nil && !errors.Is(errSigned, control.ErrNoCheckpoint) {
		return nil, reply.With(http.StatusServiceUnavailable, errSigned)
	}
	var snap *server.Snapshot
	if err := a.do(r.Context(), func(s *server.Server) { snap = s.Snapshot() }); err != nil {
		return nil, err
	}
	if snap.Standing().Incomplete() {
		return nil, reply.With(http.StatusConflict, server.ErrIncomplete)
	}
	release, err := control.RoomForExport(r.Context())
	if err != nil {
		return nil, err
	}
	defer release()
	keyring := snap.Keyring()
	positions, err := archive.ReadBack(body, snap.View, a.host.Identity().Site, keyring)
	if err != nil {
		return nil, reply.With(http.StatusUnprocessableEntity, err)
	}
	checked := &checkedArchive{At: time.UnixMilli(a.host.Now().Wall).UTC(), Entries: positions.Len(), positions: positions, keyring: keyring}
	if errSigned == nil && len(signed.Covers.Minus(positions)) == 0 {
		checked.Checkpoint = string(signed.Text())
	}
	return checked, nil
}

// closeMission has the phones erase themselves, for an operator who has the kit and has had an archive checked.
func (a *api) closeMission(w http.ResponseWriter, r *http.Request) error {
	var in struct{ Kit string }
	if err := reply.Decode(w, r, &in); err != nil {
		return err
	}
	if _, err := a.matchKit(in.Kit); err != nil {
		return err
	}
	checked := a.checked.Load()
	if checked == nil {
		return reply.Errorf(http.StatusConflict, "no archive has been read back and checked; do that first")
	}
	return a.act(w, r, func(s *server.Server) error {
		if !bytes.Equal(checked.keyring, s.Snapshot().Keyring()) {
			return archive.ErrLacksKeys
		}
		return s.CloseMission(checked.positions)
	})
}
