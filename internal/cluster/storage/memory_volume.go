package storage

import "slices"

// volume is a further store on the device of a MemoryDisk.
type volume struct {
	name string
	disk *MemoryDisk
}

// GetVolume returns the named further store on the same device, which it creates if necessary. The
// store shares every fault of d. Call it once after each Attach.
func (d *MemoryDisk) GetVolume(name string) *MemoryDisk {
	index := slices.IndexFunc(d.volumes, func(candidate volume) bool { return candidate.name == name })
	if index < 0 {
		index, d.volumes = len(d.volumes), append(d.volumes, volume{name, NewMemoryDisk()})
	}
	found := d.volumes[index].disk
	found.Attach(d.scheduler, d.drawLatency)
	found.isStalled, found.isFull = d.isStalled, d.isFull
	return found
}

func (d *MemoryDisk) visitVolumes(visit func(*MemoryDisk)) {
	for _, other := range d.volumes {
		visit(other.disk)
	}
}

func (d *MemoryDisk) cloneVolumes() (clones []volume) {
	for _, other := range d.volumes {
		clones = append(clones, volume{other.name, other.disk.Clone()})
	}
	return clones
}
