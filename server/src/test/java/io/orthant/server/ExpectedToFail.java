package io.orthant.server;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Marks the test of a known issue. It counts as skipped while it fails with {@link #message}, and fails if it passes or fails otherwise. */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedToFail.Interceptor.class)
public @interface ExpectedToFail {
    String reason();

    /** A regular expression that must occur in the {@code toString()} of the failure. Its dots also match line ends. */
    String message();

    final class Interceptor implements InvocationInterceptor {
        @Override
        public void interceptTestMethod(
                Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context) {
            throw judgeInvocation(invocation, method.getExecutable().getAnnotation(ExpectedToFail.class));
        }

        @Override
        public void interceptTestTemplateMethod(
                Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context) {
            interceptTestMethod(invocation, method, context);
        }

        /** Returns the exception that skips the test, or throws the error that fails it. */
        static TestAbortedException judgeInvocation(Invocation<Void> invocation, ExpectedToFail expected) {
            try {
                invocation.proceed();
            } catch (TestAbortedException e) {
                return e;
            } catch (Throwable failure) {
                if (Pattern.compile(expected.message(), Pattern.DOTALL)
                        .matcher(failure.toString())
                        .find()) {
                    return new TestAbortedException(expected.reason(), failure);
                }
                throw new AssertionError(
                        "expected a failure that matches \"" + expected.message() + "\", but got " + failure, failure);
            }
            throw new AssertionError("the test passes; remove @ExpectedToFail and its known issue");
        }
    }
}
