package protocol

type (
	// HandoverOffer offers a series whose epochs are all closed, or never can be.
	HandoverOffer struct {
		Series  Series
		Settled []ServiceFloor

		// Epochs whose aborts are presumed only because a machine was replaced.
		Unrestarted Ranges
	}

	// HandoverAck answers a HandoverOffer with the lists that the sender has, or knows to be dropped.
	HandoverAck struct {
		Series SeriesID
		Has    Ranges
	}

	// HandoverDone is a retiring member's word that a successor has all that it knows.
	HandoverDone struct{ Successor GroupID }
)

func (HandoverOffer) message() {}
func (HandoverAck) message()   {}
func (HandoverDone) message()  {}
