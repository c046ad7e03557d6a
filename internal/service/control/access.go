package control

import (
	"context"
	"encoding/json"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/access"
	"lifeboat/internal/format/restricted"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/audit"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/service/export"
)

const (
	accessCommand   command[audit.Question, audit.Answer] = "/access"
	openNoteCommand command[NoteRequest, OpenedNote]      = "/open-note"
)

// Access asks a question of the access log.
func (c *Client) Access(ctx context.Context, q audit.Question) (audit.Answer, error) {
	return accessCommand.call(ctx, c, q)
}

func (h handlers) access(ctx context.Context, q audit.Question) (answer audit.Answer, err error) {
	err = WithRecords(ctx, h.backend, h.patients, func(backend Backend, _ *cases.Index) error {
		return retry(ctx, func() error {
			answer, err = audit.Ask(ctx, backend, q)
			return err
		})
	})
	return answer, err
}

// A NoteRequest asks to open a restricted note.
type NoteRequest struct {
	ID     event.ID `json:"id"`
	Reason string   `json:"reason"`
}

// An OpenedNote has a restricted note's body as it was written.
type OpenedNote struct {
	Body json.RawMessage `json:"body"`
}

// OpenNote returns once the reason is in the access log, on the server's disk.
func (c *Client) OpenNote(ctx context.Context, request NoteRequest) (OpenedNote, error) {
	return openNoteCommand.call(ctx, c, request)
}

func (h handlers) openNote(ctx context.Context, request NoteRequest) (OpenedNote, error) {
	return OpenNote(request, h.onServer(ctx))
}

// OnServer runs a function on the server's thread, and returns its error once all that it did is durable.
type OnServer func(func(*server.Server) error) error

func (h handlers) onServer(ctx context.Context) OnServer {
	return func(f func(*server.Server) error) error {
		_, err := change(ctx, h.backend, f)
		return err
	}
}

// OpenNote is Client.OpenNote for a server in this process.
func OpenNote(request NoteRequest, onServer OnServer) (opened OpenedNote, err error) {
	var read func() (*event.Event, error)
	err = onServer(func(s *server.Server) error {
		read = s.EventReader(request.ID)
		return restricted.CheckReason(request.Reason)
	})
	if err != nil {
		return opened, err
	}
	e, errRead := read()
	var note restricted.Note
	err = onServer(func(s *server.Server) (err error) {
		if errRead != nil {
			return errRead
		}
		note, err = s.OpenNote(e, request.Reason)
		return err
	})
	if err != nil {
		return opened, err
	}
	return OpenedNote{Body: note.Body}, nil
}

// LogExport puts an export in the access log, before any of it is sent. Given a reason, it returns a format that opens the
// restricted notes.
func LogExport(format export.Format, reason string, onServer OnServer) (export.Format, error) {
	err := onServer(func(s *server.Server) (err error) {
		detail := format.Extension
		if reason != "" {
			if s.Term() == 0 {
				return server.ErrNotStamping // the entry could not be stored
			}
			if format, err = format.OpeningNotes(s.Roster().NoteKeys()); err != nil {
				return err
			}
			if err := restricted.CheckReason(reason); err != nil {
				return err
			}
			detail += ", with the restricted notes opened: " + reason
		}
		s.LogAccess(access.Exported, event.Entity{}, detail)
		return nil
	})
	return format, err
}
