package clinic

import "lifeboat/internal/clinic/blood"

// Blood gives the site's units of blood. It can tell whether two wristbands that one went to are one patient's.
func (s Site) Blood() blood.Site {
	s.OnePatient = s.onePatient
	return blood.Site(s)
}
