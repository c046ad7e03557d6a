package app

import (
	"bytes"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/service/handover"
)

// handoverFile gives all that this phone holds as one file, which only the site's servers can read.
func (a *App) handoverFile(struct{}) (file []byte, err error) {
	var out bytes.Buffer
	a.host.Do(func(p *phone.Phone, now clock.Now) {
		held := p.Status().Bytes
		out.Grow(int(held + held/16)) // doubling would take twice the memory, which a browser never gets back
		_, err = handover.Write(&out, p, now)
	})
	return out.Bytes(), err
}
