package io.orthant.server.ingest.format;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.ingest.batch.InvalidImportException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a body that a client has encoded as an HTML form. The media type alone does not tell that: curl and urllib label any
 * file as {@code application/x-www-form-urlencoded}. But an encoded form has no line break, and {@code curl -d} removes those of a
 * file.
 */
public final class FormBody extends FilterInputStream {
    private final boolean isFromCurl;
    private boolean hasControlCharacter;
    private boolean hasFormSyntax;
    private boolean hasOnlyNumbers = true;
    private boolean hasComma;
    private boolean isEmpty = true;

    private FormBody(InputStream body, boolean isFromCurl) {
        super(body);
        this.isFromCurl = isFromCurl;
    }

    /** Returns a stream of {@code body} that fails at its end if the body is a form. */
    public static InputStream checkBody(InputStream body, @Nullable String contentType, @Nullable String userAgent) {
        String mediaType = contentType == null ? "" : contentType.strip().toLowerCase(Locale.ROOT);
        if (mediaType.startsWith("multipart/")) {
            throw new OrthantException(
                    ErrorCode.INVALID_REQUEST,
                    "Content-Type is multipart, but the body must be the file itself, as curl --data-binary @FILE sends"
                            + " it; nothing was imported");
        }
        return mediaType.startsWith("application/x-www-form-urlencoded")
                ? new FormBody(body, userAgent != null && userAgent.startsWith("curl/"))
                : body;
    }

    @Override
    public int read() throws IOException {
        byte[] single = new byte[1];
        return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        int readCount = in.read(buffer, offset, length);
        for (int index = offset; index < offset + readCount && !hasControlCharacter; index++) {
            byte next = buffer[index];
            isEmpty = false;
            hasControlCharacter = next >= 0 && next < ' ' && next != '\t';
            hasFormSyntax |= next == '=' || next == '%';
            hasComma |= next == ',';
            hasOnlyNumbers &= next == ',' || next == ' ' || (next >= '0' && next <= '9');
        }
        boolean isIdList = hasOnlyNumbers && hasComma;
        if (readCount < 0 && !isEmpty && !hasControlCharacter && !isIdList && (isFromCurl || hasFormSyntax)) {
            throw new InvalidImportException("the body has the Content-Type of a form and no line break, as after curl"
                    + " -d, which joins the lines of a file; use curl --data-binary, and end a single line with a line"
                    + " break or set Content-Type: text/csv");
        }
        return readCount;
    }
}
