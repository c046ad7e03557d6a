package serverhost

import "lifeboat/internal/storage/store"

// Summaries is where the summaries of charts are kept. It may be called only once Do has succeeded, since the folder
// may be locked until then.
func (h *Host) Summaries() store.FileCache { return h.folder.Summaries }

// Summaries is as Host.Summaries.
func (s *Stopped) Summaries() store.FileCache { return s.summaries }
