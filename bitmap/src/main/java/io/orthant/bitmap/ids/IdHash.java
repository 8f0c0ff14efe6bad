package io.orthant.bitmap.ids;

/** Gives a string ID its position in the ID space. Tests substitute a hash with collisions. */
@FunctionalInterface
public interface IdHash {
    /** The first 8 bytes of SHA-256, big-endian, without the top bit. Every SQL warehouse can compute it. */
    IdHash SHA_256 = Sha256Positions::computePosition;

    /** Returns a number that is not negative. */
    long computePosition(byte[] utf8);
}
