package io.orthant.server.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports an x86 processor that lacks the vector instructions of the evaluator. Virtual machines often hide them. */
final class ProcessorCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProcessorCheck.class);

    private ProcessorCheck() {}

    static void warnIfSlow() {
        if (!List.of("amd64", "x86_64").contains(System.getProperty("os.arch"))) {
            return;
        }
        // The JVM lowers this option to what the processor supports.
        int avxLevel = Integer.parseInt(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("UseAVX")
                .getValue());
        if (avxLevel < 2) {
            LOGGER.warn(
                    "AVX2 is not available (UseAVX={}), so queries are several times slower. In a virtual machine, select a CPU model that has it",
                    avxLevel);
        }
    }
}
