package phone

import "lifeboat/internal/model/pack"

const givenAddressKey = "pu"

// GiveAddress notes where the phone's user says that a server is, in place of the last such address. It is stored because a
// server tells a phone its addresses only once its term is open, which can be long after they first meet.
func (p *Phone) GiveAddress(url string) { p.store.Put(givenAddressKey, pack.Record(url)) }

// GivenAddresses has the address from GiveAddress, or is empty.
func (p *Phone) GivenAddresses() []string {
	var url string
	if pack.Load(p.store, givenAddressKey, &url) != nil {
		return nil
	}
	return []string{url}
}
