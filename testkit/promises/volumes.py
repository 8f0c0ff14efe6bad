"""The directory that holds a node's data, optionally on a file system of its own."""

import fcntl
import os
import struct
import subprocess
from pathlib import Path
from typing import Literal

# None is a plain directory.
FileSystem = Literal["tmpfs", "ext4", None]

# Nodes refuse bulk writes when less than the heap size is free.
TMPFS_MIB = 1024
IMAGE_MIB = 4096
LOOP_DEVICE_MAJOR = 7
# EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH: neither dirty pages nor the journal reach the device any more.
SHUTDOWN_REQUEST = 0x8004587D
SHUTDOWN_WITHOUT_FLUSH = struct.pack("I", 2)


def get_image(volume: Path) -> Path:
    return volume.with_suffix(".ext4")


def create_volume(volume: Path, file_system: FileSystem) -> None:
    volume.mkdir()
    if file_system == "tmpfs":
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={TMPFS_MIB}m", "tmpfs", volume], check=True)
    elif file_system == "ext4":
        subprocess.run(["mkfs.ext4", "-q", get_image(volume), f"{IMAGE_MIB}m"], check=True, stdout=subprocess.DEVNULL)
        mount_image(volume)


def mount_image(volume: Path) -> None:
    subprocess.run(["mount", "-o", "loop,noinit_itable", get_image(volume), volume], check=True)


def delete_volume(volume: Path) -> None:
    """Keeps a plain directory, and the image of an ext4 volume."""
    if volume.is_mount():
        subprocess.run(["umount", volume], check=True)


def sync_volume(volume: Path) -> None:
    """Makes the check's own changes of a data directory survive the next power loss."""
    if get_image(volume).exists():
        subprocess.run(["sync", "--file-system", volume], check=True)


def drop_unsynced_writes(volumes: list[Path]) -> None:
    """Leaves each ext4 volume as a power loss would. No process may use it."""
    volumes = [volume for volume in volumes if get_image(volume).exists()]
    for volume in volumes:
        descriptor = os.open(volume, os.O_RDONLY)
        try:
            # On a plain directory, the request would shut down the machine's own file system.
            if not volume.is_mount() or os.major(os.fstat(descriptor).st_dev) != LOOP_DEVICE_MAJOR:
                raise RuntimeError(f"{get_image(volume)} is not mounted on {volume}")
            fcntl.ioctl(descriptor, SHUTDOWN_REQUEST, SHUTDOWN_WITHOUT_FLUSH)
        finally:
            os.close(descriptor)
    for volume in volumes:
        subprocess.run(["umount", volume], check=True)
        mount_image(volume)
        try:
            (volume / "probe").touch()
        except OSError as error:
            # The kernel then mounts the file system that is shut down again.
            raise RuntimeError(
                f"another mount namespace holds {volume}; run the check under `unshare --mount`"
            ) from error
