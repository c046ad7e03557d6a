package control

import (
	"bufio"
	"context"
	"io"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/service/audit"
	"lifeboat/internal/service/pieces"
)

// WritePieces makes the file of the server's scraps. It reads one at a time, so that live work goes on between them.
func WritePieces(ctx context.Context, backend Backend, site trust.Key, out io.Writer) error {
	var known []roster.Piece
	var names []share.Name
	if err := backend.Do(ctx, func(s *server.Server) { known, names = s.Roster().Beyond(nil), s.Scraps() }); err != nil {
		return err
	}
	file := pieces.NewWriter(out, site)
	for _, piece := range known {
		if err := file.Put(pieces.Record{Roster: &piece}); err != nil {
			return err
		}
	}
	for _, name := range names {
		var held share.Held
		var here bool
		err := backend.Peek(ctx, func(s *server.Server) { held, here = s.Scrap(name) })
		if err == nil && here { // one that is not stays unsaved, and so stays on its phone
			err = file.Put(pieces.Record{Share: &held})
		}
		if err != nil {
			return err
		}
	}
	return file.Close()
}

// CheckPieces reads such a file back, and returns how many of the server's scraps are still in none. Their phones wait.
// A file that is damaged further on has saved nothing, so nothing counts until it has all been read.
func CheckPieces(ctx context.Context, backend Backend, site trust.Key, file io.Reader) (unsaved int, _ error) {
	var same []share.Name
	err := pieces.Read(bufio.NewReader(file), site, func(record pieces.Record) error {
		if record.Share == nil {
			return nil
		}
		return backend.Peek(ctx, func(s *server.Server) {
			if s.HasScrap(*record.Share) {
				same = append(same, record.Share.Name())
			}
		})
	})
	if err != nil {
		return 0, err
	}
	return query(ctx, backend, func(s *server.Server) int {
		s.NoteScrapsSaved(same)
		return len(s.UnsavedScraps())
	})
}

// receivePieces is Receive for a file of pieces. Each carries its own proof, so those before any damage are kept.
func receivePieces(ctx context.Context, backend Backend, site trust.Key, file *bufio.Reader) (Received, error) {
	if err := audit.LogAct(ctx, backend, "the handing in of a file of pieces"); err != nil {
		return Received{}, err
	}
	r := receiver{backend: backend}
	var known []roster.Piece
	err := pieces.Read(file, site, func(record pieces.Record) error {
		if record.Roster != nil {
			known = append(known, *record.Roster)
		}
		if record.Share == nil {
			return nil
		}
		_, err := change(ctx, backend, func(s *server.Server) error {
			if len(known) > 0 {
				if err := s.MergeRoster(known); err != nil {
					return err
				}
				known = nil
			}
			if r.note(s.ReceiveShare(record.Share.Phone, record.Share.Share)) {
				r.result.Shares++
			}
			return nil
		})
		return err
	})
	if err != nil {
		return Received{}, err
	}
	return r.finish(ctx)
}
