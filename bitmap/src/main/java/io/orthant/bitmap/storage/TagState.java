package io.orthant.bitmap.storage;

/** What a layer says about a tag as a whole. The ordinals are part of the file format. */
enum TagState {
    /** The tag exists, and the layer's entries apply on top of the layers below. */
    EDITED,
    /** The tag exists, and the layers below do not count. */
    REPLACED,
    /** The tag does not exist, whatever the layers below hold. */
    DROPPED,
    /** On the heap only: like EDITED, but with only removes, so the layers below say whether the tag exists. */
    REDUCED
}
