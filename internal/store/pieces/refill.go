package pieces

// maxRefills bounds the strides of the map that one put may search, when the files cannot grow.
const maxRefills = 64

// withFree calls use, under mu, with each free extent within some pages that is neither warm nor busy. It may be cold.
func (v *volume) withFree(within extent, use func(extent)) error {
	v.mapping.Lock()
	defer v.mapping.Unlock()
	free, err := freeExtents(v.index, within)
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, e := range free {
		for _, notBusy := range v.space.busy.outside(e) {
			for _, idle := range v.space.warm.outside(notBusy) {
				use(idle)
			}
		}
	}
	return err
}

// refillFor looks in the map for holes, before a piece makes a file longer or finds no place at all.
func (v *volume) refillFor(pages page) error {
	for refills := range maxRefills {
		v.mu.Lock()
		_, warm := v.space.warm.fit(pages)
		hole, cold := v.space.cold.fit(pages)
		knowsAll := v.space.known() == v.data.usablePages()-v.state.Used
		v.mu.Unlock()
		if warm || knowsAll || cold && (refills > 0 || !v.data.inTail(hole)) {
			break
		}
		if err := v.withFree(v.nextStride(), v.space.remember); err != nil {
			return err
		}
	}
	return nil
}

// nextStride goes round the files. The stride in which a file ends takes in all that lies beyond, which has no rows.
func (v *volume) nextStride() extent {
	n := int(v.refillAt/v.data.FilePages) % len(v.data.files)
	all := v.data.usable(n)
	stride := extent{Start: all.Start}
	if v.refillAt < all.end() {
		stride.Start = max(v.refillAt, all.Start)
	}
	stride.Pages = min(stridePages, all.end()-stride.Start)
	v.refillAt = stride.end()
	if stride.end() == all.end() || v.data.lacks(stride) {
		stride.Pages, v.refillAt = all.end()-stride.Start, page(n+1)*v.data.FilePages
	}
	return stride
}
