//go:build !linux

package transport

import "github.com/keelwright/keelwright/internal/spare"

func (s *socket) listHot(set *spare.HotSet) { spare.Hot(set, s) }
