package app

import (
	"crypto/rand"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/service/rescue/bundle"
)

// rescue gives all the records on this phone as one file, for a site that has lost both its server and its kit.
func (a *App) rescue(struct{}) (file []byte, err error) {
	a.host.Do(func(p *phone.Phone, _ clock.Now) { file, err = bundle.RescueFile(p, rand.Reader) })
	return file, err
}
